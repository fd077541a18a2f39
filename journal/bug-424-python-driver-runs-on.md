# Bug 424: after SIGTERM, a Python driver went on to its next case

State: partly fixed

Found by a model, testing launchers. In release 8e7a9b2 the driver died at once, and its solver didn't save.

**Cause.** Only shells were paused.

**Fix.** So is a Python program with no handler and one thread, if the kernel shows it waiting for a child.

**What is left.** A driver that reads its solver's output, polls or has threads may be serving the solver, as a pool's parent does, and pausing it could hang the save. It runs on for up to a second.

**Test.** `tests/found/test_python_driver_under_the_launcher.py`, which its finder saw fail. The driver that reads is expected to fail.
