# Bug 1622: a forcing row whose time was a spreadsheet's error was dropped

State: fixed

A model found it with `#NV`, `#N/D` and `####`.

**Cause.** Only English errors were told from comments.

**Fix.** A line is no comment if its first cell has no small letter, doesn't begin as a number does, and is followed by a figure.

**Test.** `test_a_spreadsheets_error_in_any_language_is_no_comment` in `tests/client/test_series_file.py`.

**Cost.** A comment such as `#NOTE,12` among the rows is refused until it gets a space after its mark.
