# Bug 2006: a record of listed points kept nothing while one was missing

State: partly fixed

A model found it, testing an earlier fix. One deleted gauge left a gap in the values of all the others.

**Cause.** A query refuses an unknown id, and a record asked just as a query does.

**Fix.** A new record of `values` is logged with `allow_unknown`, unless it says otherwise. Older records keep their arguments. A sum or a maximum of listed points still has a gap, since one over fewer points would be another quantity.

**Test.** `tests/past/test_listed_points.py`.

**Cost.** A mistyped id is no longer a problem in the status. It has no column, and each reply lists it in `unknown_ids`.

**Left.** A record in which many points are new at each step still can't be plotted. Ending a page early, in place of refusing it, was weighed and not built.
With 150 new points a step, 128 steps make a table of 20 MB, nearly all masked. The console would read that without end, and a Python client would gather gigabytes before it refused. The cure is a request for one point's series, which doesn't exist.
