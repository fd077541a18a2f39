# Bug 1263: `bmi --resume` forgot `--updates`, and moved commands in time

State: fixed

A model found it, testing the clients. Release cdf9a99a has it too.

**How.** After `--updates 10` and a plain `--resume`, a command of time 220 was repeated at time 22. The history still said 220.

**Cause.** The log names steps, and nothing kept the option that says what a step is.

**Fix.** The run's folder keeps it. A resume takes it from there, and refuses another number.
Refusing every repeat at another model time was not chosen: a solver's time steps may rightly differ on another number of ranks.
A branch, a new folder and a run of an earlier release lack the file. They need the option again, like any other solver's, and the manual says so.

**The fix caused a bug.** A model, testing it, resumed a folder's earlier run, which got the last run's number. Each run now has its own file, which only its first attempt writes.

**Test.** `test_a_resume_makes_its_steps_as_the_run_did`, in `tests/bmi/test_command.py`, failed before. The finder's script passes.

**Cost.** One small file.
