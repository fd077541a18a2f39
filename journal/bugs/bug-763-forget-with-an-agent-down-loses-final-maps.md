# Bug 763: tracks that are forgotten while an agent is down can lose their final maps

State: fixed

Found by a model, testing a fix. Ten tracks were forgotten while one agent restarted. Each `forget` was applied, no gateway had the final maps of the first two, and `unsaved` was empty.

**Cause.** Ranks keep the last 8 forgotten tracks, up to 16 million samples in all. `TrackCopies.holds_up` delays a `forget` that would push out one with no final copy, but only while every rank is heard. No copy can be made at other times.

**Fix.** It is delayed at all times while the run lives. If something still stands in the copy's way after 3 s, the `forget` is refused, and names that.

**Test.** `tests/tracks/test_lost_copies.py`.

**Cost.** A ninth track can't be forgotten until the agent is back, or the disk has room. There is no way to give a map up.
