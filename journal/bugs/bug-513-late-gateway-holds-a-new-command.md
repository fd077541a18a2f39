# Bug 513: a gateway that was frozen through a resume held a new command for the old attempt's step

State: fixed

Found by a model, trying to break the fix of bug 490, which caused it. It was never released.

**Cause.** A gateway took the moment at which it heard of the attempt for its beginning.

**Fix.** Only a lone gateway, which begins every attempt itself, heeds a step of the last attempt. So with several gateways, bug 490 stays.

**Test.** `tests/core/test_step_to_follow.py` failed before the fix.
