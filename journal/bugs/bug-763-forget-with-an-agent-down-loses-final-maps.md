# Bug 763: tracks that are forgotten while an agent is down can lose their final maps

State: open

Found by a model, testing a fix. Ten tracks were forgotten while one agent restarted. Each `forget` was applied, no gateway had the final maps of the first two, and `unsaved` was empty.

**Cause.** Ranks keep the last 8 forgotten tracks, up to 16 million samples in all. `TrackCopies.holds_up` delays a `forget` that would push out one with no final copy, but only while every rank is heard. No copy can be made at other times.

**Not fixed.** Without that condition, a `forget` could wait on a node that never returns. A cure needs a clear refusal, and a way to give up the map. Until then, forget tracks only while all ranks are reachable.

**Test.** `test_tracks_that_are_forgotten_while_an_agent_is_down_keep_their_final_maps` in `tests/tracks/test_lost_copies.py` is a strict expected failure.
