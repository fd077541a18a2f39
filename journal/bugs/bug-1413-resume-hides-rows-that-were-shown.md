# Bug 1413: a resume's gaps hide rows that an earlier attempt had shown

State: fixed

A model found it on real processes. Release cdf9a99a has it too.

**How.** A resume repeated steps whose rows had been read, and left some out, for the budget or an agent's outage. Those steps are now a named gap: 765 and 378 rows, in two restarts on a busy host.

**Cause.** A series follows the living attempt from its checkpoint on. The earlier rows are still in the store, but nothing reads them.

**Why the gap stays.** Filling the gap with them can give a wrong answer. Take two resumes with the same log and the same gap. One repeats the first attempt exactly, and the other has a mended solver, or a changed input file. No gateway can tell them apart, since the values that differ are the ones that were left out, and a series doesn't say which attempt each row is from.

**Fix.** `series(name, attempt=1)` reads the rows as that attempt had them. The living attempt's gap stays. See [what a result covers](../what-a-result-covers.md).

**Test.** `test_rows_that_were_shown_are_read_by_their_attempt_and_fill_no_gap_of_a_resume`, in `tests/past/test_resumed_readings.py`. The earlier test demanded that the gap be filled.
