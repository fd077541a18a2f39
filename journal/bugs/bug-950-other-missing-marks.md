# Bug 950: marks for missing data such as -999.25 and -8888 became forcing

State: fixed

A model named it as a lead, testing the fixes for forcing files. Only runs of nines, the ends of integer types and huge numbers were known as marks.

**Fix.** -999.25, -6999, -7999, -7777 and -8888 are refused on the same terms. No list can be whole, since a file doesn't say which number its maker chose. A parameter's `low` refuses any other.

**Test.** Two cases in `tests/client/test_series_file.py`.

**Cost.** A true value of exactly these, far from all others, must be sent from Python.
