# Bug 1903: an AMReX checkpoint was listed before it was whole

State: fixed

A model found it, testing release 0.3.0. With `amrex.async_out=1`, a solver that was killed once `run.save().wait()` had returned had written 79 of 151 MB.

**Cause.** `saved` was called while AMReX's thread was still writing.

**Fix.** `Steering::saved` queues a marker behind AMReX's own jobs. Each later step's reduction carries whether every rank has passed it, and the checkpoint is listed then. The adaptor waits instead if a client has asked for the checkpoint, if the run is closing, or if the next checkpoint is due. `AmrCore` codes get the same.

**What failed.** The first patch called `AsyncOut::Finish` at every checkpoint. That takes background output away from the solver, even unsteered.

**Test.** `test_a_checkpoint_in_the_background_is_listed_once_it_is_whole_and_no_step_waits`, in `tests/embed/test_amrex.py`, fails without it. It has not run under MPI, which conda-forge's AMReX lacks.

**Cost.** One more number in the reduction while a checkpoint is being written.
