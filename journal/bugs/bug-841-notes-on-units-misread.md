# Bug 841: notes and columns of units in a forcing file were ignored or misread

State: fixed

Found by a model, testing the fix of [bug 822](bug-822-forcing-files-misread.md). `# Time units: hours` was applied as seconds, and a column `unit` that said cfs as m3/s, as in the release.
That fix also let rows such as `0 h 10 cfs` through, and refused `# Time units: s`, `# Hydrologic Unit: 02070008` and `# inflow time series`.

**Cause.** Only the first note was read, and always as the values' unit. Columns of text were skipped.

**Fix.** Every note, and every cell of a column of units, gives its unit to the time if it names that, and otherwise to the values. A heading's own unit comes first. A table with no headings must have just two columns.
Refusing every such note unless both headings had units was tried first. It was simpler, but refused sound files.

**Tests.** `test_a_note_states_the_unit_of_the_column_that_it_names` and the next two, in `tests/client/test_series_file.py`.

**Cost.** Bare rows with a column of text need `--columns`.

**Not changed.** `1.250` between tabs still needs `--decimal`, since a German spreadsheet writes 1250 so. A unit in prose is not read.
