# Bug 126: every Slurm job's end killed its gateway

State: fixed

Found by a model, testing the operator's tools on a real Slurm. A copy of a finished job's log file had none of its commands.

**Cause.** The script sent each `srun` SIGTERM, which a real one answers by killing its tasks. The tests' stand-in passed it on.

**Fix.** The script starts roles with `--disable-status`, and sends SIGINT, which `srun` then passes on. `scancel --signal` was rejected: for the last
task of a job array, the job's id also names the whole array. The stand-in now treats both signals as Slurm does. On Slurm 22.05.8 the finished job
left no `-wal` file.

**Test.** `test_the_slurm_script_runs_and_resumes_a_job_with_a_stand_in_for_srun` now reads a plain copy of the log after each job.

**Cost.** None. Copies of the script must be made again.
