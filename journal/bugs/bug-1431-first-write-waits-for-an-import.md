# Bug 1431: each client's first write waited 18 ms for an import

State: fixed

A model found it, comparing release cdf9a99a with later commits. The check that refuses masked arrays inside Pint or Dask caused it.

**How.** `python -m bench table --quick --work 1.3 --step-ms 25 --case ordinary` missed its target of 20 ms for acks. In three alternate runs on an idle machine their p99 was 25, 25 and 28 ms, where the release had 10, 10 and 7.5.
The medians were alike. About eight acks of each run were slow, all of `add` or `set`, and the load has eight processes.

**Cause.** Every write's value was passed to `np.ma`, which NumPy imports when it is first used. That stopped the client's event loop, once in each process.

**Fix.** `np.ma` is asked only about a value that wraps another. In four more alternate runs the p99 was 10.6, 6.8, 8.6 and 14.6 ms, and the release's 10.0, 7.3, 8.4 and 10.5.

**Cost.** None.

**Test.** `test_checking_the_number_of_a_first_write_waits_for_no_import`, in `tests/client/test_interface.py`.
