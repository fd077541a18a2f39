# Bug 1610: a stub or a missing height refused a whole layer

State: fixed

A model found it with a layer of levees that had one line of no length, and with one that had a NaN as a height.

**Cause.** The reader raised for a stub, and checked all of a vertex's numbers before it kept two.

**Fix.** Only x and y are read, for polygons too. A stub is passed over if there is another line.

**Test.** `tests/views/test_layers.py`.

**Cost.** None.
