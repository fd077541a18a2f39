# Bug 164: very short steps exceed 5% when idle

State: partly fixed

Found by a model, in the benchmarks. With steps of 25 µs and no client, steering added 9 to 11%, and status said 6%.

**Cause.** `agree`, `apply` and `publish` take microseconds even when they skip the ballot. No request causes that, so none can be
delayed or refused. Only calling them at fewer steps helps. So some step is always too short, but the limit is worse than the release's, and that has not been mended.

**Where the boundary lies.** One idle rank with one field that changes timed its own calls, ballots included. The two versions ran by turns on a busy machine, whose speed varied twofold.

| µs a boundary | Release 8e7a9b2 | Now | Charged now |
|---|---|---|---|
| Steps of 25 to 40 µs, three runs | 1.8 to 2.8 | 6.1 to 7.8 | 6.4 to 8.1 |
| 0.15 ms, one run | 4.4 | 11.5 | 9.7 |
| 0.3 ms, two runs | 6.0 and 6.4 | 10.4 and 19.7 | 9.8 and 12.0 |

So the calls alone then passed 5% below about 0.25 ms a step, against 0.06 ms in the release. A longer step leaves the caches colder, which is why the 0.13 ms that we gave before, from the first row alone, was too low.
More objects raised it, by about 0.1 ms each. A waiting schedule adds 5 to 7 µs, which is now charged.

**Why it is more than the release.** Nearly all of it is in `publish`, which went from 0.5 to 3.5 µs. Any boundary may be the last, so each samples the arrays for `close`. With warm caches, in µs:

| Part | Time |
|---|---|
| The checksum of 64 cells | 0.72, and 0.60 with no division and no call of `memcpy` |
| The Python around it | 0.7 |
| Counting references, to notice a dropped array | 0.3 |
| The digest of published steps | 0.16 |

The charge for binding, which was also suspected, costs nothing here. That 0.12 µs is all that was gained. Each part is a check against a wrong answer, so none was dropped or made less frequent.

**A second attempt** compared one idle rank with the release again, in µs a boundary, on a busy machine.

| Step; objects | Release | Now | Of that, `publish` |
|---|---|---|---|
| 0.03 ms; one | 3.3 | 5.7 | 3.6 |
| 0.15 ms; one | 5.0 | 12.0 | 6.0 |
| 2 ms; three | 31 | 78 | 39 |
| 2 ms; fifty | 34 | 130 | 94 |

Taking a call out of each sample gained nothing that three pairs of runs could show. Two larger cuts would bring back wrong answers.
References can't be counted only when an array is used: at `close`, an array that a step dropped looks like one whose function has returned, and only the last boundary's count tells them apart.
And a last boundary with no sample leaves `close` unable to tell whether the solver has moved on. It would have to show a step that may be wrong, or refuse one that works today.

**A third attempt** kept both checks. A boundary now visits only the objects that something has stirred, one compiled call compares each object's counts, and a sample makes fewer calls. Means in µs a boundary, two runs each:

| Step; objects | Release | Before | After |
|---|---|---|---|
| 0.03 ms; one | 1.6, 1.8 | 4.7, 4.6 | 4.5, 4.2 |
| 0.15 ms; one | 4.0, 4.4 | 13.6, 10.2 | 9.3, 8.3 |
| 2 ms; three | 45, 38 | 93, 59 | 96, 65 |
| 2 ms; fifty | 67, 35 | 314, 138 | 92, 89 |
| 22 ms; two hundred | 230, 236 | 962, 1,191 | 364, 463 |

So further objects now cost about 1 µs each, but a few gain little, and other fixes added calls meanwhile. **The limit is now about 0.2 ms a step.** What is left is the samples, which are still taken from Python.

**Test.** `tests/budget/test_idle_calls.py` counts the library's Python calls in an idle step, at the least that one takes. It is expected to fail for steps of 25 µs.

**Only speed work can help.** No client causes these calls, so there is nothing to delay or refuse.
