# Bug 2053: `set("wet", True)` is refused for a boolean field

State: fixed

A model found it, testing the clients.

**Cause.** A write's value is declared as a number, and a number refuses booleans.

**Fix.** For a boolean field, a gateway takes true and false as 1 and 0, and logs those. Any other field still refuses them.

**Test.** `test_a_boolean_field_takes_true_and_false`, in `tests/commands/test_booleans_and_last_faces.py`, failed before.

**Cost.** None.
