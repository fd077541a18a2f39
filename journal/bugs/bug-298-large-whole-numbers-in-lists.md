# Bug 298: a list with a whole number of 2^63 or more was rounded

State: fixed

Found by a model, testing the clients. Seeds of `[2**63 + 1, 2**62 + 1]` were logged as floats, from Python and over HTTP.

**Cause.** NumPy takes the first for a uint64 and the second for an int64, and joins those as float64.

**Fix.** One function, in clients and gateways, looks again at a list that became floats of 2^53 or more. It keeps whole numbers whole, and refuses a mixture that no type holds.

**Tests.** The first two of `tests/client/test_arguments.py`, which their finder saw fail, and one for mixtures.
