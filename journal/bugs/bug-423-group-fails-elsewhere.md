# Bug 423: a group that failed at another of its commands on a resume kept its old outcome

State: fixed

Found by a model, trying to break the fix of bug 369. The history said that a write had been taken back, and it stayed.

**Cause.** An outcome was revised only if its status or step differed, and taking back followed the saved one.

**Fix.** A group that fails at another part decides afresh, and its outcome is revised. Comparing whole errors was rejected, since their text may differ in every run.
[A later rule](../failing-again.md) covers scheduled groups too, and compares the words without their numbers.

**Test.** `tests/found/test_group_fails_elsewhere_on_a_resume.py`, which its finder saw fail.
