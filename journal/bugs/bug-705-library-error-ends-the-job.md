# Bug 705: a write that another library refused ended the job

State: fixed

Found by a model, testing release cdf9a99a. With PyTorch's deterministic algorithms, a `set` over two patches raised in `apply`.

**Cause.** That mode forbids `put_`. And once one write had lasted, all later ones were taken to be safe, though any call to a device can fail.

**Fix.** PyTorch is written by indexing. Ranks compare after every write to another library's array, and [put it back](bug-71-failed-group-half-applied.md) if it has failed on any.

**Test.** `tests/commands/test_surviving.py`. Its case for PyTorch runs only where that is installed. It passed with the CPU build of 2.13.0.

**Cost.** Each such write takes two reductions, and first fetches its cells. A solver that has vouched for its writes pays neither, and a failure still ends its job.
