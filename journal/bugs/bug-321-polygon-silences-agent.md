# Bug 321: a gather's polygon could silence an agent for seconds

State: fixed

A lead that a model repeated. Matching a coast of 4,000 vertices to 100,000 patches took 0.45 s of the agent's event loop, and a comb of 250 teeth 3.2 s. On real processes, with 62,500 patches,
another client's probe waited 0.9 to 1.4 s. A token that only watches could do this.

**Fix.** The step is pinned first, as before. Then a polygon is matched in a thread, without the interpreter's lock, for meshes and points alike, and the offer is sent when that ends. The longest probe took 22 ms.
Making the match quicker was rejected: slivers defeat each shortcut.

**Cost.** A node matches one gather's polygon at a time.

**Test.** `tests/bulk/test_intricate_regions.py` failed before, and passes now.
