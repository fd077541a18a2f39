# Bug 831: a repeated name in a query string was dropped

State: fixed

Found by a model, testing release cdf9a99a. An HTTP gather with two regions gave one, and said that it was whole.

**Cause.** Only the routes that take a simulation's arguments looked for repeats.

**Fix.** The guard before every route of the API refuses them, except for a gather's `field`.

**Tests.** Two cases of `test_a_bad_request_is_told_why` in `tests/front/test_http.py`, which failed before.

**Cost.** One pass over the names.
