# Bug 822: forcing files were misread, and ordinary ones refused

State: fixed

Found by two models, testing release cdf9a99a. Each of these was `applied` with the wrong numbers: a table from R with row names, headings with spaces before their units,
the heading that `numpy.savetxt` writes, `flow_ft3/sec`, a reading of -9999, dates such as 202401010600, and `time (h)` for a solver with no unit of time.
A title with a number, a note with a semicolon and `inflow (observed)` were refused.

**Cause.** The reader took any two columns, took a heading's place for its column's, and passed over whatever it didn't understand.

**Fix.** It takes a short list of forms and refuses the rest, as [the decision](../forcing-tables.md) explains.

**Tests.** `tests/client/test_series_file.py`, of whose 87 cases 43 fail on the release. One is a seeded property test, which compares every row.

**Cost.** A file whose headings don't name the time and the parameter needs `--columns`. A true value such as 9999 that stands far from all others must be sent from Python.

**Not covered.** A unit in a title's prose, an unknown unit outside brackets in a column that the user has named, and marks that could be readings, such as 0, -1 or 99.
