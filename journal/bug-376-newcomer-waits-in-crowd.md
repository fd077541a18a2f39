# Bug 376: forty callers' overload left nothing for a newcomer

State: partly fixed

Found by a model, in the fault trials. On a loaded machine, `timers --seed 519898` said that an agent seemed deaf, since steps were seen 0.26 s apart.

**Cause.** The agent heard well. A log of the timing client's queries showed most of them refused, and the rest waiting for credit. A caller [presses](bug-327-crowd-refuses-newcomer.md) once it has had part of an even share,
and that share was worked out from the callers who were waiting at that moment. An overload cuts waits short, so those were 12 of 45. Hardly anybody pressed, and no savings were left.

**Fix.** Those who have queued in the last few seconds count too, up to 64.
In whole trials the median timing is now 0.08 to 0.09 s, which is the gap between batches, where it was 0.09 to 0.14. The worst is little better: 0.13 to 0.24 s against 0.14 to 0.26, with a limit of about 0.26. So the trial may still fail now and then.

**Wrong versions.** The part had been a third. With the larger count, that starved a pressing caller beside patient ones, and a half made a joining crowd wait too long. Two fifths passes both tests, with little to spare.
Counting without a limit gave dear queries 77% of the time, and counting half of the next query's cost gave them 9%.

**Another check was tried for the trial,** since this one counts waits for credit. The age of the step in each reply leaves those out. But with a deaf agent planted it read 0.08 to 0.47 s, where the present check reads 0.38 to 0.72. It is less strict, so the trial is unchanged.

**Test.** `test_a_crowd_of_which_few_wait_at_once_also_leaves_savings_for_a_newcomer`, in `tests/overload/test_admission.py`. It failed before.

**Cost.** Fewer queries are served in that overload: 23% in one whole trial, against 37% in one with only this change left out, and 51 to 55% in three before the [fixes to admission](bug-167-late-service-after-faults.md). With no faults, two pairs of runs showed no difference.
The cause was not traced. More gathers and streams finish, so they may be taking the income, but leaving only a quarter of the savings gained nothing.

**Limit.** The savings are put by from a tenth of what upkeep leaves, which can take a minute. A newcomer that is refused before then is one of the crowd. Sixty callers that each seldom ask still leave nothing, and that case of the test is expected to fail.

A second reader found that forty callers also leave a newcomer too little, in one seed of six. [The review](review-third.md) has the figures.
