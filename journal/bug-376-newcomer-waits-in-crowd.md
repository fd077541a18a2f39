# Bug 376: forty callers' overload left nothing for a newcomer

State: fixed

Found by a model, in the fault trials. On a loaded machine, `timers --seed 519898` said that an agent seemed deaf, since steps were seen 0.26 s apart.

**Cause.** The agent heard well. A log of the timing client's queries showed most of them refused, and the rest waiting for credit. A caller [presses](bug-327-crowd-refuses-newcomer.md) once it has had part of an even share,
and that share was worked out from the callers who were waiting at that moment. An overload cuts waits short, so those were 12 of 45. Hardly anybody pressed, and no savings were left.

**Fix.** Those who have queued in the last few seconds count too, up to 64. In the first 40 s of that trial, timings were 0.09 to 0.19 s before, and 0.08 to 0.11 after, which is the gap between batches.

**Wrong versions.** The part had been a third. With the larger count, that starved a pressing caller beside patient ones, and a half made a joining crowd wait too long. Two fifths passes both tests, with little to spare.
Counting without a limit gave dear queries 77% of the time, and counting half of the next query's cost gave them 9%.

**Another check was tried for the trial,** since this one counts waits for credit. The age of the step in each reply leaves those out. But with a deaf agent planted it read 0.08 to 0.47 s, where the present check reads 0.38 to 0.72. It is less strict, so the trial is unchanged.

**Test.** `test_a_crowd_of_which_few_wait_at_once_also_leaves_savings_for_a_newcomer`, in `tests/overload/test_admission.py`. It failed before.

**Cost.** Not resolved. In half-length trials on a busy machine, 33 and 39% of the queries were served, against 39% before, and 43% with only this change left out. Leaving a third of the savings in place of half gained nothing.

**Limit.** The savings are put by from a tenth of what upkeep leaves, which can take a minute. A newcomer that is refused before then is one of the crowd.
