# Bug 144: in a Slurm job, the scheduler's warning reached no rank

State: fixed

Found by a model, testing the operator's tools on a real Slurm.

**Cause.** In an allocation MPICH starts ranks through `srun`, so they weren't the launcher's descendants.

**Fix.** `livesteer run` tells MPICH to fork its ranks here, where their agents are, unless the user has chosen otherwise. Ranks are also found by a mark
in their environment, whoever started them. Both ranks were warned on Slurm 22.05.8. Open MPI was not tried under Slurm.

**Test.** `test_in_a_schedulers_job_the_ranks_are_started_here`, in `tests/system/test_ending.py`.

**Cost.** Slurm accounts the ranks to the batch step.
