# Bug 1632: a rank that is dropped is never collected

State: fixed

A test worker of the first full run ended with 65,530 mappings and 400 threads, and then failed with `MemoryError`. Each simulated run whose solver had `on_access` kept about 170 mappings and a thread.

**Cause.** An earlier fix caused it. `on_access` moved into `Bindings`, which the sensor holds from C. That closed a cycle through a type that the collector could not look into.

**Fix.** The two C types that hold Python objects of a rank, `Sums` and `Votes`, now show them to the collector.

**What failed, and what is left.** A first fix made the bindings hold the voter weakly. It mended one cycle of two, and made an assignment to a parameter raise `ReferenceError` once the `Steering` was dropped. It is deleted. Counting references named the object but not its holder, and bisection named a commit that had no C in it. Scanning every object's memory for the address found the sensor.

**Test.** `tests/rank/test_collection.py`.

**Cost.** None.
