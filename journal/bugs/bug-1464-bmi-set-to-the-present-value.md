# Bug 1464: a `set` to a BMI input's present value never reached the model

State: fixed

A model found it, testing the clients. Release cdf9a99a has it too.

**How.** `set rain=0` was `applied` while the rain was 0, but `set_value` was not called, so the model later went on with its own forcing. `set a=5 b=2` ended with the `b` that the model derives from `a`.

**Cause.** The runner sent only the inputs that differed from what it had last fetched.

**Fix.** It also sends each one that the command has assigned. Commands and series of earlier formats are repeated as they ran.

**Test.** `test_a_set_to_the_present_value_reaches_the_model`, in `tests/bmi/test_grids.py`, failed before. The finder's script passes.

**Cost.** None.
