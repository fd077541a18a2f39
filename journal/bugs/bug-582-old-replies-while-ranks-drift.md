# Bug 582: while ranks with no reduction drift, replies are many steps old

State: tried and failed

Found by a model. `abacus-timers --seed 473036` said that an agent seemed deaf, since replies came a median of 0.19 s after their steps.
No agent was deaf. With no faults, on overloaded cores, replies from the ranks came within about 0.1 s of their step. Those from frames came as quickly after the request, but were up to 0.7 s old, at steps of about 17 ms. Each names its step, and is right for it.

**Cause.** Once a ballot spans over four steps, [a frame is kept only when one is counted](../frames-in-place.md). So a reply is up to one span old. In the simulator, spans of 8 and 18 steps gave replies 8 and 17 steps old.

| 20 ms steps, 100 queries in the simulator | Over three steps old | Oldest, in steps | Longest wait |
|---|---|---|---|
| Ranks that take turns to lag | 48 | 8 | 0.03 s |
| The same, with a frame at every step | 20 | 9 | 0.33 s |
| Uneven ranks | 71 | 17 | 0.01 s |
| The same, with a frame at every step | 37 | 5 | 0.48 s |

So frames at every step are no cure, probably since a rank that is ahead drops each before the others have it. Letting the ranks answer gives fresh replies, but each then waited about 1 s in that trial.
Not tried: spacing frames by the ranks' measured lead, which may be far shorter than the span.

**Test.** `test_replies_are_fresh_while_ranks_drift` in `tests/races/test_drift.py` is expected to fail.

**Admission can't help.** A reply needs one step from all ranks, so it is either as old as the last rank's frame, or waits for that rank. To make drifting ranks meet for it would pass the 5%.
[On nearly full links](../bursts-after-long-steps.md) a reply ages on its way, and only fewer bytes would help.
