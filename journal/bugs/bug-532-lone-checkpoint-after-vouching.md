# Bug 532: after `vouch_for_writes`, a checkpoint on only some ranks hung the job with no message

State: partly fixed

Expected by the model that built the call, and shown by another under MPI. The job hung, or MPI reported a truncated message.

**Cause.** `checkpoint()` entered a reduction of its own shape, which the other ranks never did.

**A first fix.** It first meets the others [as `last` does](bug-529-last-on-some-ranks-hangs.md), in the reduction that they will enter next.

| The other ranks | What happens |
|---|---|
| Next call `agree`, cast a ballot or close | All get one `UsageError`, with the cure |
| Go on to a later step without meeting it | The rank ends the job after 20 s, if its node's board shows that |
| Have passed the last step | The checkpoint is taken. The last `apply` now decides all open fates, so it needs no reduction |
| Wait for it in the solver's own exchange, or are all on other nodes and don't meet it | It logs the cause and the cure after 10 s, and waits |

**Why the last stayed.** Nothing tells those ranks from ones that are still writing their own files, and a timeout would end a correct job in the middle of its save.
Meeting only while a fate is open would make the hang rare, and so let it pass the author's own trials.

[Tracks' way out](../tracks.md#checkpoints), a file from each rank, doesn't carry over. A track may say that steps are missing, but a command's outcome may not be lost, and a resume never runs a
checkpoint's commands again. Deciding each fate before `apply` returns is the very reduction that vouching spares. No client can bring the hang about: it comes at the solver's first lone checkpoint.

**A wrong turn.** The first fix settled fates in the last step's batch. That comes before the ranks compare `last`, so it brought bug 529 back in five of nine runs under a stream of writes.

**The fix.** [`vouch_for_writes` is gone](../vouching-removed.md), so `checkpoint()` never waits for another rank. The table now holds only for `checkpoint(together=True)`, which says at the call itself that it is collective. Its last row is still an expected failure, as for any collective that only some ranks call.
Under `LIVESTEER_CHECK=1` that row ends the job after 20 s, with the cure.

**Tests.** `tests/rank/boundary/test_parting.py` and `tests/races/test_batches_of_writes.py`.
