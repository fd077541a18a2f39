# Bug 1266: a series of parameters rounded a 64-bit seed

State: fixed

A model found it, testing the clients. Release cdf9a99a has it too.

**How.** A record of a parameters object gave 2^60 for 2^60 + 1 in `series` and its CSV file. `recorded` had it whole.

**Cause.** Named numbers share one array of float64.

**Fix.** A number that float64 would round is masked there. Refusing the series would have hidden the parameters beside it.
Rows that an earlier release stored are as they were. So is a plain list that a solver's own view returns, since an alarm would pass over what is masked: such a view should return an array.

**Test.** `tests/past/test_large_numbers.py` failed before.

**Cost.** Read such a number with `recorded`.
