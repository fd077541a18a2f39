# Bug 762: a resume from a text checkpoint is stopped at a write by id

State: partly fixed

Found by a model, testing the fix of bug 709, which caused it. Release cdf9a99a served this resume. Still points with sound ids were saved as text, to the millimetre. The repeat of a `set` by id stopped the attempt: "finds points with its ids at other places".

**Cause.** `reach._places_of` votes the float32 bits of each position, and the outcome keeps a hash of the votes. Any coarser rounding changes it.

**Fix.** If a command or group names 16 ids at most, its outcome keeps their positions too. A repeat passes if each position is the other with fewer decimal digits, is within 0.5% of the domain of it, and has no other point as near.
Coarser bins would still have parted the points near their edges, and merged close neighbours.

**The fix caused a bug.** It first asked only that each point be the nearest. A model, testing that, took one pump off a numbered list, and the write went to another 3 km away.

**Cost.** 27 bytes in the outcome and three more words in the vote, for each of those ids. A repeat whose positions differ takes one more reduction.

**What is left.** A write to more ids is still compared by its digest alone. Outcomes pass through a fixed ring in shared memory, and 4,096 of them go into each checkpoint, so they can't grow with a command's ids. A sample of the ids would pass some renumberings.
A fixed number of digests, one for each count of decimals from 0 to 9, was tried on positions alone, outside the ranks. Of 100 repeats from text, so many matched one:

| Positions | Saved as | 17 ids | 1,000 ids |
|---|---|---|---|
| Random, or cells' centres | `%.3f` or `%.2f` | 100 | 100 |
| The same | `%g` or `%.4e` | 2 to 4 | 0 |
| Surveyed to four decimals | `%.3f` | 23 | 0 |
| The same | `%.2f` | 88 | 0 |

Significant digits give each coordinate its own count of decimals, and one tie that rounds the other way spoils a digest. Nor can a digest show that no other point is as near, and leaving that out once sent a write to the wrong pump.
It was dropped: it would add to every such outcome, and pass only some resumes. The refusal loses nothing.
Keep all digits in the checkpoint, declare `ids=True`, or pass `revise`.

**Test.** `tests/races/test_rounded_checkpoints.py`, whose case of 18 ids is an expected failure.
