# Bug 1611: a forcing file's legend said minutes, and it was followed as seconds

State: fixed

A model found it with `# Column 1: time (min)` above the headings, so a flood of half an hour was over in 30 s. Another showed it for `# h cfs` above a file with commas.

**Cause.** A note counted only if it had the word "unit", or nothing but a column's name and unit. A row of units was split only by the file's own delimiter.

**Fix.** For a column that states no unit, any unit in brackets or after "in" above the rows counts if it measures the same kind of thing as the simulation's. A row of units is tried with each delimiter.

The first fix looked only in brackets, and the second finder's script still failed for `Flow in cfs`.

It also took the unit of a title's own figure, as in `Return period (years): 100`, which is now left out.

**Test.** `test_a_unit_in_a_title_counts_for_a_column_that_states_none_and_could_have_it` in `tests/client/test_series_file.py`.

**Cost.** A title that gives another column's unit, of the same kind, refuses the file until the headings state theirs.
