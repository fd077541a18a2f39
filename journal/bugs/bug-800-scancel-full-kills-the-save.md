# Bug 800: `scancel --full --signal=TERM` killed the ranks before they saved

State: fixed

Found by a model, testing release cdf9a99a. It used Slurm 22.05.8 and the example's script.

**Cause.** That signals the script's process group, and each `srun` answers SIGTERM by killing its tasks.

**Fix.** Each `srun` has its own session, and `tend` asks Slurm to signal the simulation's step.

My first fix had only the sessions, since I guessed that Slurm signals the steps too. It doesn't, so the job ran on. On that Slurm, five cancellations of three kinds now each gave the rank one SIGTERM, and it saved.

**Test.** The last in `tests/launch/test_tending.py`.

**Cost.** Copies of the script must be made again. It always runs `tend`.
