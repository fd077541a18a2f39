# Bug 385: a resume changed the outcome of an old write from `applied` to `missed`

State: fixed

A model noted it while testing upgrades, and another reproduced it with release 61162b4. The write's region held no point, and its client was told `applied`, to 0 pieces.

**Cause.** That release had no `missed`. The resume judged the write by today's rule, and saved the difference as a fork.

**Fix.** A command that first ran under format 1 keeps that rule too.

**Test.** `test_a_resume_keeps_the_outcome_of_a_format_1_write_that_touched_nothing`, in `tests/upgrades/test_format_2.py`, failed before and passes.
