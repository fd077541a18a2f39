# Bug 704: a scatter over a vast or very thin box ended the job, and each resume

State: fixed

Found by a model, testing release cdf9a99a. With heights of ±1e30, `apply` raised `IndexError`.

**Cause.** All the cells' edges rounded to one place in the array. That was first worked out after the vote, when the other ranks already took the write for done.

**Fix.** A stock write works out all its values when it is staged, so whatever fails there is `rejected` on all ranks. That frees a log of format 4 too.
The gateway cuts a vast box down along an axis that has one element, where that changes nothing. It refuses any other that is over a million times the domain, or whose elements are thinner than floats can place.

**Test.** `tests/commands/test_surviving.py`, and `test_against_a_model.py`.

**Cost.** A scatter holds 8 bytes for each of its cells until the vote. Its time for a million cells stayed at 28 ms.
