# Bug 762: a resume from a text checkpoint is stopped at a write by id

State: partly fixed

Found by a model, testing the fix of bug 709, which caused it. Release cdf9a99a served this resume. Still points with sound ids were saved as text, to the millimetre. The repeat of a `set` by id stopped the attempt: "finds points with its ids at other places".

**Cause.** `reach._places_of` votes the float32 bits of each position, and the outcome keeps a hash of the votes. Any coarser rounding changes it.

**Fix.** If a command or group names 16 ids at most, its outcome keeps their positions too. A repeat passes if each position is the other with fewer decimal digits, is within 0.5% of the domain of it, and has no other point as near.
Coarser bins would still have parted the points near their edges, and merged close neighbours.

**The fix caused a bug.** It first asked only that each point be the nearest. A model, testing that, took one pump off a numbered list, and the write went to another 3 km away.

**Cost.** 27 bytes in the outcome and three more words in the vote, for each of those ids. A repeat whose positions differ takes one more reduction.

**What is left.** A write to more ids is still compared by its digest alone. Outcomes pass through a fixed ring in shared memory, and 4,096 of them go into each checkpoint, so they can't grow with a command's ids. A sample of the ids would pass some renumberings.
One way is untried: a fixed number of digests, one for each count of decimals. It couldn't check that no other point is as near.
Keep all digits in the checkpoint, declare `ids=True`, or pass `revise`.

**Test.** `tests/races/test_rounded_checkpoints.py`, whose case of 18 ids is an expected failure.
