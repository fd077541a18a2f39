# Bug 1462: some lines that state a table's units were passed over

State: fixed

A model found it, testing the clients. Release cdf9a99a has it too.

**How.** A series in cfs was `applied` to a parameter in m3/s, though its file had `Units|cfs`, `Units cfs`, `Unit(s): cfs`, a comment `# ,cfs` below the headings, or `(h),(cfs)` above them.

**Cause.** A note stated a unit only after `unit` or `units` and one of a few marks.

**Fix.** The bar and `unit(s)` are known too. And a title or comment of several cells that are all known units states those of its two columns.

**The fix caused a bug.** A model, testing it, had sound files refused. A date or a latitude in a title counted as a unit, and so did a third column's. A unit now counts only in its own column, and can't begin with a digit.
Another model had `,U/S,D/S` refused, and a comment whose leading tab is dropped. Both are passed over again, so units in such a comment, or in capitals such as `L/S`, go unread as before.

**Test.** `test_a_line_of_nothing_but_units_is_not_passed_over`, in `tests/client/test_series_file.py`, failed before. The finder's script passes.

**Cost.** None.
