# Bug 1714: fields whose functions filled one buffer showed each other's values

State: fixed

A model found it with two read-only fields that each downloaded into one host array. Every gather of `u`, and 4 to 7 maxima in 100, had the values of `v`.

**Cause.** A frame asked all functions before it copied any answer, and a boundary kept each answer while it asked others.

**Fix.** `rank/bindings/staging.py` asks each read-only field's function once more before its first use, and notes which answers overlap. If asking one changes another's digest, their answers are copied from then on.

The report proposed a refusal, but such a solver does nothing wrong. To copy whatever overlaps would have broken a handler's `edit` of a field that has an alias. One test is not enough either, since `u` and `v` often both start as zero. So overlapping fields are tested before each use, until they differ, or have been equal in three different states, or their functions return faster than a buffer can be filled. A solver that begins to share a buffer only in mid-run is not noticed.

[Bug 2223](bug-2223-shared-buffer-is-missed.md) has since removed the rule of three states. The generated solvers found a hole in the first version, at seed 9: the simulator's clock stands still in a function, so every fill seemed too fast. Looking for that showed a real one, in a rank that had no patch at the first test.

**Test.** `tests/rank/bindings/test_staging.py` and `tests/simulator/test_closed_form.py` fail without it.

**Cost.** One more call of each read-only function in a run, and again when a rank that was empty gets rows. A field in a shared buffer is copied once more at each use. Small aliases that never change are digested twice at each step that uses the objects.
