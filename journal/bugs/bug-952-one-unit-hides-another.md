# Bug 952: a forcing file's heading hid what its notes and columns said of the units

State: fixed

A model found it, testing the fix of bug 841. Release cdf9a99a has it too. Eight files that said hours or cfs were applied as seconds and m³/s.

**Cause.** A heading's unit overrode any note. Notes below the first row weren't read, nor a second unit in one note, nor `TimeUnits` or `Units of time`.

**Fix.** Every statement counts, and they must agree. One that names a column which isn't read is passed over. One that names none is the time's if it is a unit of time, and otherwise the values'. `client/series_notes.py` has it.

**Test.** `test_no_statement_of_a_unit_hides_another`, in `tests/client/test_series_file.py`.

**Cost.** A wide table whose note lists the units of all its columns, without their names, is refused even if its headings give them too.
