# Comparing each kind of solver with its plain twin

Release 0.3.0 changed the results of solvers that nobody had sent a command: [C and Fortran](bugs/bug-1900-proposal-overwrites-dt.md), [AMReX](bugs/bug-1901-amr-ends-at-first-output-time.md), [BMI](bugs/bug-1911-bmi-output-grows.md) and [PyTorch](bugs/bug-1916-tensor-unresizable.md).
Comparing a steered run with an unsteered one misses such faults, since both go through the adaptor.

`tests/system/test_unchanged_results.py` gives each kind a twin that makes no call of Livesteer's. Each writes exact numbers at every step. Five runs must equal the twin's: unsteered, checked, steered and idle, queried, and queried and checked.
On 0.3.0 it failed for five of the six kinds. Only JAX passed.

| How to make the queries meet the run | Result |
|---|---|
| A fixed number of slow steps | It would be slow on a quick machine, and could miss on a busy one |
| A pause | That is a command |
| **The solver goes on while a file exists, and the twin then takes as many steps** | Chosen. C takes 4 s, and JAX and PyTorch about 14 s each, for their imports |

It runs on one rank. The AMReX twin has no finer level, so regrids are covered only by the adaptor's own tests.
