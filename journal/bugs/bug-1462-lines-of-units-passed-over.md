# Bug 1462: some lines that state a table's units were passed over

State: fixed

A model found it, testing the clients. Release cdf9a99a has it too.

**How.** A series in cfs was `applied` to a parameter in m3/s, though its file had `Units|cfs`, `Units cfs`, `Unit(s): cfs`, a comment `# ,cfs` below the headings, or `(h),(cfs)` above them.

**Cause.** A note stated a unit only after `unit` or `units` and one of a few marks.

**Fix.** The bar and `unit(s)` are known too. And a title or comment of several cells that are all known units states those, for a column whose heading has none.

**Test.** `test_a_line_of_nothing_but_units_is_not_passed_over`, in `tests/client/test_series_file.py`, failed before. The finder's script passes.
In 34,440 generated tables, no number was read otherwise than before.

**Cost.** If such a line gives several columns' units and is not just below the headings, the file may be refused. Put the unit in the heading.
