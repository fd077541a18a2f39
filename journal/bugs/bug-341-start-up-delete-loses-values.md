# Bug 341: a start-up that deleted a name before declaring its parameters lost confirmed values on a resume

State: fixed

Found by a model, trying to break the first fix of [bug 310](bug-310-first-delete-is-ambiguous.md), which had caused it. That page has the cause, and why the right answer can't be known.

**What is done instead.** Such a resume is refused before its first step, with the way out.

**Test.** `test_a_resume_keeps_a_confirmed_parameter`, in `tests/found/test_start_up_that_deletes.py`. It now expects the refusal, follows its advice, and finds the value.
`test_a_start_up_that_deletes_resumes_unchanged` is expected to fail.

**Since format 4,** [the log states each fact](../history-states-facts.md). The solver must say which it means, whatever the values. That is a rule of the interface, so no solver resumes wrongly, and neither kind resumes unchanged.
