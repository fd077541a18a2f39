# Bug 973: a reading of a track that has just been replaced gets a final error

State: fixed

[An independent check](../last-check-d755492b.md) found it once, with seed 903 at 797c68a7 or its parent, and so judged its lending solver's run broken.

**How it showed.** The reading got `BadRequest`, with "has just been replaced; ask again".

**Cause.** The gateway looked the track up, and the ranks that answered didn't have it. That check replaces no track, but the run's first fault kills a rank, so the resume probably went back behind the order. The simulator gives the same error that way, through a gateway that hadn't confirmed the order. A rerun of the seed didn't. Release cdf9a99a has the same code.

**Fix.** The gateway looks the track up again, until the reading's time is up. It then raises `Unavailable`.

**Test.** `tests/tracks/test_overtaken_reads.py`.

**Cost.** None.

**The judge's two misses.** In the same check, and in its rerun, the drifting solver's judge missed two planted violations about lost shares. In the rerun its tracks had been stopped as too dear, so they had no shares to lose, and the plants changed nothing.
Those plants now make their own violation, and the trial orders a stopped track anew. The judge also excused any value of a stopped track, for the steps that followed its last. It now compares those exactly.
