# Bug 485: taking a group back touched the memory of an object that had been deleted

State: fixed

A model suspected it from reading, and another showed it with a solver in C. A group wrote to a mesh, and then its handler, or a reaction, deleted the mesh and freed its array. The solver crashed.

**Cause.** Before a group is taken back, its written rows are read again. They were skipped if the layout or the binding had changed, and a `delete` changes neither.

**Fix.** A write to a deleted object no longer stands. So its memory is not read, and the group's stock commands stay.

**Test.** `tests/embed/test_changing_objects.py`, two of whose cases failed before.
