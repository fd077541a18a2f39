# Bug 327: a crowd's overload left nothing for a newcomer

State: fixed

Found by a model, tracing a fault trial. In the model of a gateway, twelve connections of one user asked for ten times the income, and a thirteenth's query was refused.

**Cause.** Only a caller with over a quarter of the work left savings to others, and in a crowd nobody has that much.

**Fix.** A caller that has lately lost queries leaves some too, up to half of the savings. The newcomer's twelve queries took under 2 s together.

**Three wrong versions.** Leaving half at once made the whole crowd wait 0.6 s. Building it up from a tenth of the whole income took more than upkeep had left, and starved the crowd for 20 s.
And a caller that pressed got nothing at all beside patient ones that took all the income, as in [161](bug-161-pipelining-client-starved.md). So it now leaves nothing until it has had [part of an even share](bug-376-newcomer-waits-in-crowd.md), at first a third.
With half, two tests of waits failed, and with an eighth it got too little.

**Test.** Two in `tests/overload/test_admission.py`: `test_a_crowd_that_presses_leaves_savings_for_a_newcomers_few_queries` failed before the fix, and the one for the patient callers with the third version.

**Limit.** A crowd of one user's short connections still can't be told from that user's newcomer.

**Cost.** Not resolved. In one pair of `timers` trials, 136 queries a second were served in the overload, against 152 before. An overloaded benchmark on two ranks served 105 and 211, against 175.

[A reserve](../overload-reserve.md) has since replaced the even share.
