# Bug 1417: a final map lacks a command that applied after the last `publish`

State: open

A model found it on real processes. Release cdf9a99a has it too.

**How.** An add was applied by `close()`, or at a last step that was not published. A query was then refused, but `tracked()` gave the map without it, with no step missed and no problem.

**Cause.** Tracks fold only at `publish`, and the reading of an ended run doesn't compare the map's index with the confirmed commands.

**Fix.** None has been built. The reply's `index` shows what it has. Two ways were weighed:

| Way | Against it |
|---|---|
| Mark a final map that lacks a confirmed command | Any command at the closing, even one that writes no cell, would make every final map raise `Incomplete` |
| Fold the closing's state into the track | It is the one left to try. That step has been folded already, and a `duration` must not count it twice |

**Test.** The second in `tests/past/test_last_faults.py` is a strict expected failure.
