# Bug 756: a resume lost a track's earlier steps

State: partly fixed

The project's own records listed it at release cdf9a99a.

**How.** A solver that saved at each step, and resumed from 280 steps back, saw its peak go from 20 to -11.25. So did one that saved on one rank.

**Cause.** Only the newest checkpoints' shares are kept, and a rank that doesn't call `checkpoint()` writes none.

**Fix.** Gateways keep their last copy from before such a resume, and mend replies with it (`tracks/mending.py`). Simply merging it once the run has passed its step would be wrong after a skip, or for a solver that isn't exact to the bit. So each sample is judged by the time of its extreme.
Three cases still raise `Incomplete`: the steps between an earlier copy and the checkpoint; a `duration` whose copy is later; and extremes that the new attempt never equals. Keeping every share would cure the last two, with no bound on the disk.

The shares of up to 4,096 checkpoints are now kept, where it was 256, within the same 2 GiB and 65,536 files. That makes the first case above whole for a `duration` too.

The shares of a checkpoint that the solver has listed with `saved` now stay for as long as its path exists and holds no later one. The solver's own pruning bounds those. We rejected keeping all shares until the disk is short: a quota doesn't show as free space, and 4,096 files a checkpoint could use up the one that the solver needs. `tests/tracks/test_shares.py` has the test.

**Why the rest can't be cured,** short of an unbounded disk or a checkpoint that waits:

- The library can't know which unlisted checkpoints the solver still has. Shares differ at each, so any bound on the disk drops one that may be wanted.
- A `duration` at a later step is a sum. Two runs can have the same sum and different parts of it before the checkpoint, so no later copy can tell. Nor can the new attempt, unless the solver is exact to the bit, which nothing shows.
- A rank that doesn't call `checkpoint()` isn't told of it, and has folded further steps by the time that it could be.

`checkpoint(together=True)`, a last checkpoint and a run of one rank put the tracks in the checkpoint itself, and have none of these. The manual and the examples now save that way, in Python, C and Fortran.
[It can't be the default](../steps-and-checkpoints.md#why-tracks-dont-always-travel-in-the-checkpoint), since a solver that saves on one rank would hang.
It is the manual's contract "Saving together", and `LIVESTEER_CHECK=1` warns of any other checkpoint on several ranks.

**What is left is a physical limit.** A plain checkpoint holds none of the tracks, because its ranks don't meet and only rank 0's result is saved. Each rank's file is the only copy of its share at that step.
That copy is gone if somebody deletes it, if its disk is lost, or if Livesteer itself drops it for newer ones at the bounds above, which keep only 16 checkpoints of 4,096 ranks. A read that the gateways' copy can't mend then raises `Incomplete`, which names the steps and the cause. It never looks whole.

**Test.** `tests/tracks/test_mending.py`. Its `test_a_duration_survives_a_resume_from_an_old_checkpoint` passes with `together`. `test_a_duration_whose_only_files_are_gone_raises_and_names_the_steps` checks the limit. Without `together`, the first is an expected failure, as is `test_a_checkpoint_on_one_rank_keeps_a_track`.

**Cost.** Up to four stored copies of such a track. Each read of it unpacks one.
