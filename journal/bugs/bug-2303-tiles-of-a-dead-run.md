# Bug 2303: a dead run refused its tiles, and ignored the `last_kept` that it advised

State: fixed

A model found it, testing the fix of bug 955. A user had seen step 584, and the run died with step 137 as its last copy of a field. That field's tiles got 503, even with `last_kept`. Release 0.3.0 drew them on a new connection.

**Cause.** A tile's query now follows all that its user has been shown, and tiles read no options.

**Fix.** A tile's address takes `last_kept`. It still ignores other options, which a GIS may add. The default stays a refusal, since a map can't say that it has gone back in time.

A stream of updates is refused in the same way, and a subscription has no `last_kept`. One that states its own `seen` is not held to its user's other connections, so the changelog gives that step.

**Test.** `test_a_tile_of_a_dead_run_takes_last_kept_as_its_refusal_advises`, in `tests/front/test_gis.py`, failed before.

**Cost.** None.
