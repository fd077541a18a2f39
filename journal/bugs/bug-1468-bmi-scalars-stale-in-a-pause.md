# Bug 1468: in a pause, a BMI model's scalars didn't show a command's effect

State: fixed

A model found it, testing the clients. Release cdf9a99a has it too.

**How.** After an `add` in a pause, one reply gave the field's sum as 1266 and the model's own `volume` as 66.

**Cause.** The runner fetched scalars before and after `apply`, and a pause is within it.

**Fix.** It also fetches them before each frame of a pause.
A reaction to every command was not chosen, since a failed group is not taken back once a reaction has run.

**Test.** `test_scalars_show_a_write_to_a_field_in_a_pause`, in `tests/bmi/test_command.py`, failed before. The finder's script passes.

**Cost.** None outside a pause.
