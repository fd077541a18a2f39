# Bug 764: a second resume from an old checkpoint left a track incomplete

State: fixed

Found by a model, testing a fix. A run ended at step 330. It was resumed from step 50, whose shares had been dropped, and stopped at 70. After another resume from step 50, the peak stayed `Incomplete` for good.

**Cause.** `TrackStore.mended` took the newest attempt's copy. That lacked the same steps, while the first attempt's whole copy was still stored.

**Fix.** A copy whose own attempt lost the same steps, and which is not whole, now comes last.

**Test.** `test_a_second_resume_from_an_old_checkpoint_gives_whole_extremes` in `tests/tracks/test_lost_copies.py` failed before, and passes.

**Cost.** None for a track that has lost nothing. Only 4 copies of a track are kept, so four such short attempts still push out the whole one.
