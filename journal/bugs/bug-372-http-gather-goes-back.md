# Bug 372: a gather over HTTP went back in time

State: fixed

Found by a model, testing the clients. While two slow gathers held steps, a query showed step 48, and a gather on the same connection then gave step 26.

**Cause.** The route asked for a step as a client that had seen nothing, and didn't note the step that it gave.

**Fix.** It passes what its connection has seen, takes `seen` as views do, and notes its step for later requests.

**Cost.** Such a gather now waits for room, as the Python client's does.

**Test.** `tests/bulk/test_gathered_step.py`, which its finder saw fail.
