# Bug 424: after SIGTERM, a Python driver went on to its next case

State: fixed. Scripts now go outside `livesteer run`: see [the rule](../launch-signals.md). The rest of this page is about the earlier design.

Found by a model, testing launchers. In release 8e7a9b2 the driver died at once, and its solver didn't save.

**Cause.** Only shells were paused.

**Fix.** So is a Python program with no handler and one thread, if the kernel shows it waiting for a child.

**What is left.** A driver that reads its solver's output, polls or has threads may be serving the solver, as a pool's parent does, and pausing it could hang the save. It runs on for up to a second.
If it ends in that time, its status is the run's, so one that doesn't check its solver's status hides a failed save.

**Tried, and undone.** Every Python driver was paused, and served its solver in [turns](../launch-turns.md). That cut saves short with status 0, lost output and hung:
bugs 454, 455, 457, 461 and 463. A next line that starts is the lesser harm.

**Test.** `tests/found/test_python_driver_under_the_launcher.py`, which its finder saw fail. The driver that reads is expected to fail. So are four cases in `tests/found/test_scripts_and_solvers_take_turns.py`.
