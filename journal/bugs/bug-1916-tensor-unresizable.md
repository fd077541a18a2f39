# Bug 1916: reading a PyTorch tensor made it unresizable

State: fixed

A model found it, testing release 0.3.0. The solver's next `resize_` raised, even with no client.

**Cause.** `Tensor.numpy` marks the storage as fixed for good.

**Fix.** Tensors are read through DLPack, which also shares their memory, and leaves no mark.

**Test.** The case `torch` of `tests/system/test_unchanged_results.py` failed before.

**Cost.** None was measured. No GPU was tried.
