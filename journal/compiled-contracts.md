# Compiled solvers: where a field is, what an error does, and what a variable holds

## Where a field is

A compiled solver gave a pointer, and the library kept it. After a swap, half of the replies were a step old and half of the commands were lost (bug 64).
The library looked for arrays that changed at every other step. That took eight steps, missed a ring of three, and refused correct solvers (bug 212).

| Option | Result |
|---|---|
| Take the address of the solver's pointer | It can't describe a Fortran section, or a `std::vector` |
| Let a pointer last for one boundary | A solver that binds before its swap is wrong at every step. In Python that gave 30 wrong replies of 30 |
| A callback whose calls each cross into Python | Right, but binding 1,000 Fortran patches that way takes 7.0 to 8.6 ms |
| **A callback whose calls the shim writes down** | Chosen |

The callback is run each time that a field is needed. The shim keeps that field's calls as rows of numbers, and Python makes views only for rows that it hasn't just seen.
Nothing is remembered about the solver, so nothing can be stale. Microseconds for one field, three runs each on a busy machine:

| Binding | Each call crossing, as at 8e48277 | Asking the binder, through `livesteer_edit` |
|---|---|---|
| One array of 1,000 patches | 8.4 to 15.3 | 2.2 to 3.0 |
| 1,000 patches, one by one | 6,967 to 8,641 | 178 to 221 |

**The cost.** A solver whose patches never moved used to bind them once. It now pays the right column whenever a field is read, and its binder walks the other fields' patches too.
A binder can still lie, by naming a spare array. One that binds a copy [is found](contracts-testing.md) at the first stock write.

## What an error does

C calls returned a code that the manual's own example ignored. With a damaged checkpoint, a parameter of 120 stayed 0 and the status was 0.

A switch at run time was the first idea. But the Fortran module must see the codes, so it would have switched off the checks of any C in the same program.
So the header wraps each call in a macro, unless that source file defines `LIVESTEER_CHECK_ERRORS`. The message then has the file and line too.

Ending the program inside a handler would let any client end the run, for instance by leaving out an optional argument. Going on with an unset variable would be worse.
So an unchecked failure leaves the callback by `longjmp`, and the command fails, as it does after an exception in Python. The jump skips C++ destructors and Fortran's own clean-up,
and a handler under gfortran's `-fcheck=recursion` should be `recursive`. A program that minds checks its errors.

## What a variable holds

A text of 26 characters was acked, and then stopped a Fortran solver that read it into 16. A gateway can refuse only what the declaration rules out.

| Option | Why not |
|---|---|
| Cut the value short | The command would be `applied` with another value |
| Learn the size from the first `livesteer_get` | A command can come first. If only rank 0 reads the value, the ranks' declarations would differ |
| Demand a limit for every text and array | It stops programs that run today, where their default already shows a size that fits |
| **With no stated limit, the default's size is the limit** | Chosen. With no default either, the declaration is refused |

An `int` has 32 bits unless it is declared otherwise, since that is what C's and Fortran's have. A `get` into a variable that is smaller than the declaration fails whatever the present value is,
so the programmer meets that mistake before any client does. An array's capacity can't be checked so, because a caller may first ask for the count, and allocate just that.

## Bug 523

Under `-fno-automatic`, `livesteer_error()` was empty. Its result had a deferred length. With the length given by a pure function, the text arrives.
