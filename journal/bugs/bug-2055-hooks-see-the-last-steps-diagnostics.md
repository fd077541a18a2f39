# Bug 2055: hooks that use what the proposal works out see the last step's values

State: partly fixed

[The project's records](../end-of-step-testing.md#a-contract-for-the-hooks) admitted it. An `on_access` copied a diagnostic into a field. In a step with a write, the reply for step 15 had the value of step 14.

**Cause.** `on_access` runs before a step's commands, and so before its proposal. It ran again only on a rank that a command had changed since its last call.

**Fix.** After the proposal of a step with commands, `on_access` is due again on every rank. It is called if the step is shown. That was rejected earlier, since the hook could undo the step's write. It no longer can.

**What is left.** `on_edit` and a field's function run after the proposal for a write that runs ahead, and before it in a replay. A solver that carries a diagnostic into its state there replays differently.
To propose before each of them would add a pass over the state to every write, for all solvers that have such a hook. So it stays a contract, which the checking mode tests for fields.

**Test.** Both cases of `test_on_access_shows_this_steps_diagnostics_in_a_step_with_a_write`, in `tests/races/test_broken_contracts.py`, failed before. The last test there is expected to fail.

**Cost.** One more call of `on_access` at most, in a step that has commands and is shown. Other steps pay nothing.
