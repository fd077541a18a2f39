# Bug 424: after SIGTERM, a Python driver went on to its next case

State: partly fixed

Found by a model, testing launchers. In release 8e7a9b2 the driver died at once, and its solver didn't save.

**Cause.** Only shells were paused.

**First fix.** A Python program with no handler and one thread was paused too, if the kernel showed it waiting for a child. Any other might be serving its solver, and ran on for up to a second.

**Fix.** Every Python program with no handler is paused, unless it is a rank, and serves its solver in [turns](launch-turns.md).

**What is left.** A driver with several commands has turns until the last has ended, and can start a next case when the first has. Ending the turns sooner would hang a command that still needs them.

**Tests.** `tests/found/test_python_driver_under_the_launcher.py`, which its finder saw fail. In `tests/found/test_scripts_and_solvers_take_turns.py`, the driver with two commands is expected to fail.
