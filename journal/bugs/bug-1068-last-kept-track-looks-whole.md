# Bug 1068: a dead run's last copy of a track looked whole outside the console

State: fixed

A model found it, testing the fixes. Release cdf9a99a has it too.

**How.** `tracked --last-kept` saved step 240 of 587 with `complete=1`. It lacked a peak.

**Cause.** [Bug 884](bug-884-dead-runs-track-looks-whole.md) was mended only in the page.

**Fix.** The gateway names the steps after the copy, and the page no longer guesses. `last_kept` asks for just such a copy, so that gap needs no `allow_partial`.

**Test.** `test_a_dead_runs_last_copy_of_a_track_names_the_steps_after_it`, in `tests/past/test_owed.py`.

**Cost.** None.
