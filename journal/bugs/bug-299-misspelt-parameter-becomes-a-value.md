# Bug 299: the shell took a misspelt parameter's name for a value

State: fixed

Found by a model, testing the clients. `set darg 300` set the first two parameters, a label and the timestep, to `darg` and 300.

**Cause.** `set` takes both `NAME VALUE` and values in their declared order. A word that is no name fell through to the second reading.

**Fix.** A word that looks like a name, and has another value after it, is refused unless it is one of that parameter's choices.

**Cost.** `set fast 0.5` must be written `set label=fast 0.5`.

**Test.** `test_the_shell_refuses_a_misspelt_parameter` in `tests/client/test_arguments.py`, which its finder saw fail.
