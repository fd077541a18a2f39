# Bug 1460: `follow --columns 1 2` took a row of readings for the headings

State: fixed

A model found it, testing the clients. The fix of [bug 822](bug-822-forcing-files-misread.md) caused it; release cdf9a99a doesn't have it.

**How.** In a table with a column of text, the row `1,2,ok` counted as the headings. The rows above it and the true headings' units were dropped, and `2,1,ok` also swapped time and value. The command was `applied`.

**Cause.** Any row with some text was the headings if it had cells that equal the two columns' names, and places were taken for names.

**Fix.** Headings need a name that is no number. A row with several figures must have both such names, or be the first with one, since a flag such as `T` may also equal a name.

**Test.** `test_no_reading_is_taken_for_a_heading`, in `tests/client/test_series_file.py`, failed before. The finder's script passes.

**Cost.** `--columns 1 2` is refused for a table that is headed `time,1,2`. Name the time's column.
