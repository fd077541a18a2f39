# Bug 1467: a scatter ignored a coordinate system that only the Dataset stated

State: fixed

A model found it, testing the clients. Release cdf9a99a has it too.

**How.** A Dataset in UTM was written on a mesh in the British grid, if the system was a global attribute, a variable that nothing names, or a coordinate's text. An attribute `Units` was ignored too.

**Cause.** Only the chosen variable's attributes, and those of its coordinates, were read.

**Fix.** All three count. The first two count only if the variable states no system itself, since a reprojection often leaves them stale. A unit's attribute may have any letter case.
A Dataset whose grid mapping was still a data variable also raised `KeyError`, and no longer does.

**Test.** The last three tests of `tests/client/test_nothing_dropped.py`. The finder's script passes.

**Cost.** None.
