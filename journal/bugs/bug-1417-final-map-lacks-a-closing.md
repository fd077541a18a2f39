# Bug 1417: a final map lacks a command that applied after the last `publish`

State: open

A model found it on real processes. Release cdf9a99a has it too.

**How.** An add was applied by `close()`, or at a last step that was not published. A query was then refused, but `tracked()` gave the map without it, with no step missed and no problem.

**Cause.** Tracks fold only at `publish`, and the reading of an ended run doesn't compare the map's index with the confirmed commands.

**Fix.** It was found too late for a change to be tested, so no fix was tried. The reply's `index` shows what it has.

**Test.** The second in `tests/past/test_last_faults.py` is a strict expected failure.
