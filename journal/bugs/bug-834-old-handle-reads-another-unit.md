# Bug 834: an old handle read parameters in another unit

State: fixed

Found by a model, testing release cdf9a99a. A solver deleted its parameters, and declared them again in feet. A handle that said metres went on answering, and one series held both.

**Cause.** The query key had only the parameters' names. A series compared the reply's `unit`, and not its columns' `units`.

**Fix.** Both now include those units, so the handle and the mixed series are refused.

**Tests.** `tests/model/test_query_keys.py` and `tests/past/test_column_units.py`, which failed before.

**Cost.** A client of the last release can't query parameters until it is upgraded too.
