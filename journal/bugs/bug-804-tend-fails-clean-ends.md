# Bug 804: `tend` failed three kinds of clean end

State: fixed

Found by a model, testing the fixes of bugs 780 to 803, which caused it. It gave 1 if the whole job was ended and the solver saved after closing, if the solver closed with no step, and if the log had gone back some attempts.

**Cause.** It asked about the last records only after the roles had gone. Only an attempt that sealed the log noted its closing. And it took attempts' numbers never to recur.

**Fix.** It remembers that it has heard the records to be saved. Every closing is noted. A start is known by the note's time as well as its number.

**Test.** `test_a_close_with_no_step_is_a_clean_end_even_if_the_log_has_gone_back_some_attempts` and the next, in `tests/launch/test_tending.py`.

**Cost.** None.
