# Bug 148: with many clusters starting at once, a test's set-up failed twice

State: shown to be impossible

Seen twice by a model, rerunning other bugs' scripts on release 8e7a9b2. Once the gateway had not answered in 40 s. No output was kept.

**The first attempt** started 576 runs with `livesteer run`, 24 at a time, and found only [bug 261](bug-261-first-step-shown-before-its-objects.md). It looked in the wrong place: `run` holds its ports from the moment that it picks them.

**Cause.** The failed scripts didn't use `run`. They found free ports, let go of them, gave them to `livesteer init`, and started unsupervised roles a second or more later. Other scripts and local runs
were picking from the same 8,000 ports. They then waited 40 s for the gateway, without looking whether it lived.

**Forced.** With the public port or the tree's port taken in that gap, those scripts' own set-up failed with "waited 40 s for the gateway". The gateway had
exited with 1 and "Address already in use", naming the address. That the original failure was this one is inferred, not shown. The other might be this too, or bug 261.

**Why nothing changes.** `init` writes down the ports that it is given, often for other machines, and ends. Nothing of ours runs that could hold them, and a gateway can't move, since every other process knows it by that address.
It refuses with the cause, and with `--supervise` it serves as soon as the port is free.
Letting an unsupervised gateway wait too was weighed, and not built: a second gateway started by mistake would then seem to run, and the first case's port may never be free.

**Test.** `tests/system/test_taken_port.py` shows both. It needed no change to pass. It is a stated limit, and `livesteer ready` keeps a job from running on without its gateway.
