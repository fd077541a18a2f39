# Bug 1261: a C handler couldn't read a bool argument that only its default declared

State: fixed

A model found it, testing the clients. Release cdf9a99a has it too.

**How.** With `gently = false`, `livesteer_get_int32` failed, and so did every such command.

**Cause.** `check_holds` asked for the declared type, which a command's arguments don't yet have there.

**Fix.** It asks whether the value is a bool.

**Test.** `test_a_handler_in_c_reads_a_bool_that_only_its_default_declares`, in `tests/embed/test_declarations.py`, failed before. The finder's script passes.

**Cost.** None.
