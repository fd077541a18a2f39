# Bug 1756: a solver's own command with a basis passed another user's running forcing

State: fixed

A model found it in plain use. The command was `applied`, though the forcing had written to its object since the basis, and the forcing then overwrote the handler's value.

**Cause.** The test of a basis left running forcings to the test of ownership, which knew only built-in sets.

**Fix.** With a basis, a handler meets the forcings of all its object's parameters. The log and [the ranks](bug-1752-forcing-ended-behind-a-rejected-command.md) go by one function, `may_meet_forcings`.

**Test.** `test_a_solvers_command_with_a_basis_does_not_pass_a_running_forcing` in `tests/races/test_several_users.py` failed before.

**Cost.** The log looks through its list of subjects for each such command.
