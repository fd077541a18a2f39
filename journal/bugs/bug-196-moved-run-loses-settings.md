# Bug 196: `init --resume` silently put the budget back to 5%, and dropped `--https` and `--own-cores`

State: fixed

Found by a model, testing the operator's tools. Every Slurm job with `RUN=` did it.

**Cause.** The new plan was made from the options alone, and took only the identity and the log from the old one.

**Fix.** Settings that aren't given again are kept, and `--no-https` goes back. Hosts, ports and `--shm-dir` aren't kept: they are what a move changes, and the Slurm
script's shared memory is gone with its job.

**Tests.** `test_a_moved_run_keeps_the_settings_that_are_not_given_again`, in `tests/launch/test_plan.py`, and `tests/cli/test_run_folder.py`.

**Cost.** None.
