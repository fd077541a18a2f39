# Bug 1461: a table's first rows were dropped if they had another delimiter

State: fixed

A model found it, testing the clients. The fix of [bug 822](bug-822-forcing-files-misread.md) caused it; release cdf9a99a doesn't have it.

**How.** A table with no headings had spaces in its first two rows, and tabs in the others. The series began at the third row, and was `applied`.

**Cause.** A line above the rows was a title unless the table's own delimiter found a number in it.

**Fix.** It is a row, and is refused, if by any delimiter it begins with two numbers, or has two numbers and as many cells as the rows.

**Test.** `test_no_row_with_another_delimiter_is_taken_for_a_title`, in `tests/client/test_series_file.py`, failed before. The finder's script passes.

**Cost.** Such a title, just above bare numbers, needs a `#`.
