# Bug 1413: a resume's gaps hide rows that an earlier attempt had shown

State: open

A model found it on real processes. Release cdf9a99a has it too.

**How.** A resume repeated steps whose rows had been read, and left some out, for the budget or an agent's outage. Those steps are now a named gap: 765 and 378 rows, in two restarts on a busy host.

**Cause.** A series follows the living attempt from its checkpoint on. The earlier rows are still in the store, but nothing reads them.

**Why it stays.** Filling the gap with them can give a wrong answer. Take two resumes with the same log and the same gap. One repeats the first attempt exactly, and the other has a mended solver, or a changed input file. No gateway can tell them apart, since the values that differ are the ones that were left out, and a series doesn't say which attempt each row is from. Reading an abandoned attempt by its number would be a new feature. No fix was built.

**Test.** `test_rows_that_were_shown_fill_the_gaps_of_a_resume_that_repeats_them`, in `tests/past/test_resumed_readings.py`, is a strict expected failure.
