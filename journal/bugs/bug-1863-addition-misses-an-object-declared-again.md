# Bug 1863: An addition missed an object that was later declared again

State: fixed

A model found it with a mesh that is deleted and declared again. The addition was `deleted`, though the mesh existed at its step.

**Cause.** The gateway bound the addition to the object that the parent had when it was asked.

**Fix.** From format 7 on, an addition is for the object that has its name at its step. An added alarm's action is for the one that has it when the alarm fires. The parent must still have an object of that name, against which the addition is checked.

**Test.** `tests/past/test_branch_ends.py` adds a command and an alarm. The finder's script failed before.

**Cost.** None.
