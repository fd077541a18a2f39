# Bug 214: `+=` through a function that refills one buffer was applied, and lost

State: fixed

Found by a model, testing the fix of bug 53. Only `edit` noted the field's contents before a write, and the assignment that ends `+=`
called the function again, which wiped the write out before anything looked.

A handler's fetch now notes them too, and the comparison is made around every call of the function, in one place. The case `refilled`
in `tests/found/test_handlers_that_bind_arrays.py` failed before, and `tests/rank/bindings/test_own_memory.py` adds a second fetch.

**Cost.** A handler that only reads such a field reads all of it twice more, until some command's write to it has been seen to last.
