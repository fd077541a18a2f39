# Bug 820: an argument with the name of an option was dropped

State: fixed

Found by a model, testing release cdf9a99a. `POST …/set?tolerance=2&timeout=30&wait=true` was `applied`, and set only `tolerance`, though the solver had all three parameters.

**Cause.** `read_call` took the options' names out of the query string without a look at the declaration. Python had the same gap for a view's `every`, `allow_partial` and `last_kept`.
A body's `object` or `name` was also overwritten by the path's.

**Fix.** A name that could be either is refused, unless the argument is given in the body or by position. `option.wait=1` can mean only the option.
Giving the name to the argument was not chosen: `?wait=1` in a script would then set a parameter as soon as a solver declared one.

**Test.** `tests/client/test_shared_names.py`, which failed before.

**Cost.** A look-up for each name in a query string. Programs that use such an option on such an object must spell it anew.
