# Bug 709: a resume on other ranks repeated a write by id on another point

State: fixed

Found by a model, testing release cdf9a99a. Still points had the ids `offset + arange(n)`. A `set` moved from x = 2.5 to 1.5, and was `applied`.

**Cause.** Ids are trusted until a point moves, and a rank sees that only within one attempt.

**Fix.** The ranks already vote once for each id. The owner's vote now stands for the point's position, and the outcome keeps 32 bits of all the votes in `reached`. A repeat that differs stops the attempt, and says why.
Refusing every such resume would have stopped solvers whose ids are sound.

**Test.** `tests/races/test_repeats_by_id.py`.

**Cost.** No more messages, and 13 bytes in such an outcome. A command that had not run before the resume has nothing to be compared with, nor has one of format 4. Under `ids=True` the solver's word stands.

**The fix caused a bug.** Positions were first rounded to a share of the domain. A model, testing that, had sound resumes refused, with a wider domain or a checkpoint in float32. They are now rounded to float32, so points that it can't tell apart count as one place.
