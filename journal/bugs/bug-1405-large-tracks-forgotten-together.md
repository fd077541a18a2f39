# Bug 1405: many or large forgotten tracks can lose their final maps

State: fixed

A model found it while fixing [bug 1404](bug-1404-final-maps-lost-in-a-resume.md), of which it is the rest. Release cdf9a99a has it too.

**How.** Over 32 tracks, or over 16 million samples in all, are forgotten within a moment, through two gateways or by a resume that repeats those `forget`s. The ranks let the first go before any gateway has copied it, and reading it says that there is no such track. A start from an older checkpoint that is given up also replaces the copies of tracks that the ranks no longer hold.

**Cause.** The ranks don't know what the gateways have copied, and never wait for them. The store has one copy of each track, whichever attempt made it.

**Tried.** An abandoned attempt's final map was let stand once the run had repeated its steps with no skip. That passed these tests for plain resumes, and was undone. A tester, a model, got a whole map with a peak of 77 from a run whose peak was 1, after a false start with a wrong input. A skipped `forget` gave a stale map too. A wrong map is worse than a lost one.
Raising the samples that the ranks keep was weighed and not built: every later checkpoint would carry up to 2 GB of forgotten tracks.

**Fix.** Copies are kept by order and attempt. A rank leaves its share of a track that it lets go of on its node, until a gateway has stored it. See [what a result covers](../what-a-result-covers.md).

A node that a resume left out was at first not asked for its shares, since questions went by ranks. An agent now says that it holds an earlier attempt's, and is asked whether it has ranks or not.

**A physical limit.** From the moment that the ranks let a track go until a gateway has stored it, each share has one copy. That [moves from shared memory to the disk](bug-1951-nodes-evict-maps.md) within seconds, if the node's agent runs. If it is destroyed meanwhile, the map is lost and reading it raises.
The ranks let go only after 32 more tracks or 16 million samples were forgotten, so no gateway can have reached that node for all that time. To close the window, the ranks would have to wait for a gateway, or hold tracks without bound. A resume from before the `forget` makes the map again.

**Test.** The cases with `held=8` in `tests/tracks/test_overtaken_reads.py`, whose last test guards against the undone fix, and `tests/tracks/test_lost_copies.py`, which also destroys a share.
