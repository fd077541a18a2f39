# Bug 311: under `-fno-automatic` the Fortran module kept its local arrays

State: fixed

Found by a model, building the module with an old solver's flags, as the manual says to. A point set got another's ghost flags, so a sum was 1 for 2. A client's second command with a region ended the run.

**Cause.** That flag saves every local variable, so an allocatable one that stands for "not given" was still allocated from the last call.

**Fix.** Every procedure of the module is `recursive`, which the flag leaves alone. The MPI module has no local that is read before it is set.

**Test.** The two cases with that flag in `tests/embed/test_declarations.py`, which failed before. Only gfortran was tried.
