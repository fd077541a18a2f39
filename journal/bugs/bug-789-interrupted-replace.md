# Bug 789: an interrupted `replace` left two topologies under one version

State: fixed

Found by a model, testing release cdf9a99a. After Ctrl-C and a second try with another host, the new gateway never heard the simulation.

**Cause.** The stations were told before the folder was written.

**Fix.** The folder comes first. A second try also finishes a replacement that was logged and never reached the folder.

**Test.** The last in `tests/launch/test_replacing.py`, and `tests/launch/test_interruptions.py`.

**Cost.** Up to 1 s more, if no gateway answers.
