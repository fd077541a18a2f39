# Bug 952: a forcing file's heading hid what its notes and columns said of the units

State: fixed

A model found it, testing the fix of bug 841. Release cdf9a99a has it too. Eight files that said hours or cfs were applied as seconds and m³/s.

**Cause.** A heading's unit overrode any note. Notes below the first row weren't read, nor a second unit in one note, nor `TimeUnits` or `Units of time`.

**Fix.** Every statement counts, and they must agree. [Bug 962](bug-962-harmless-notes-refused.md) has the rule for which column one is about. `client/series_notes.py` has it.

**Test.** `test_no_statement_of_a_unit_hides_another`, in `tests/client/test_series_file.py`.

**Cost.** A table is refused if a note gives another column a different unit of the same kind.
