# Bug 45: Fortran bound a derived type's component to other memory

State: fixed

Found by a model, testing with solvers of its own. After `livesteer_bind("particles", "mass", p%mass)`, replies held positions,
and `set mass` overwrote them.

We expected that `select rank` lost the distance between elements, and that reading the standard C descriptor would cure it. So we
tried six kinds of dummy argument on 14 ways of naming an array, with gfortran 12, 14, 15 and 16.

| Dummy | What arrives for `p%mass` |
|---|---|
| A pointer of fixed rank | The address of `p`, not of its `mass` |
| Assumed shape, or `class(*)` | Another address: a passing copy |
| Three kinds of `bind(c)` descriptor | Right for `p(:)%mass`, but the address of `p` for `p%mass` and `b%p%mass`, with nothing to tell which |

The compiler's dump shows the cause: the caller passes the descriptor of `p` itself, so the component's offset never reaches the
library. A pointer `q => p%mass` arrives rightly, but for `q(2:)` the caller adds 8 bytes where it should add an element, and the
two look the same. So the right memory can't be known, and we refuse. What marks all these cases is the descriptor's `span`, which
differs from the element's size. Fortran can't ask for it, so under gfortran the module reads that word through a procedure
pointer. The message names a way that works, with `c_f_pointer`.

`tests/embed/test_sections.py` binds 27 kinds of array, and reads each one that is accepted through a gateway. It failed before,
and the tester's script now sees the refusal. We ran the same program at `-O0` and `-O3`:

| Compiler | 17 plain arrays, sections and pointers | 10 components |
|---|---|---|
| gfortran 10 to 16 | Right | Refused |
| Flang 22, from Debian | Right | Right |
| gfortran 9, Flang 19, LFortran 0.60 | Can't compile the module | |

Intel's and NVIDIA's compilers were not tried. One case is out of the library's sight: a solver's own routine with an
assumed-shape dummy gets a passing copy of `p%mass` from gfortran, and may bind that. It is an array that doesn't last, as the
manual now says.
