# Bug 1404: forgotten tracks lost their final maps in a resume, or through two gateways

State: fixed

A model found it on real processes. Release cdf9a99a has it too.

**How.** Twelve tracks were forgotten in one pause, and all could be read. After a crash and a resume, four were gone. So too after a start from an older checkpoint that was given up, and when two gateways each took six `forget`s at once.

**Cause.** The ranks held eight forgotten tracks. A gateway holds a `forget` back until it has copied the one that would be pushed out, but only the first time, and it knows only its own. The earlier attempt's copy was hidden as not having happened, or replaced by a copy of the open track.

**Fix.** The ranks hold 32, as many as can be in force, within the same number of samples. [Bug 1405](bug-1405-large-tracks-forgotten-together.md) is the rest.

**Test.** The cases with `held=32` in `tests/tracks/test_overtaken_reads.py`.

**Cost.** Checkpoints hold up to 24 more small tracks.
