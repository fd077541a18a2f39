# Bug 1465: a BMI model that converts units could not be steered

State: fixed

A model found it, testing the clients. Release cdf9a99a has it too.

**How.** The model took mm/h and kept m/s, so it gave values back with another last bit. Each write to a field was `failed`, and so was a scalar's, though the model had taken it.

**Cause.** A write is read back, and was compared bit for bit.

**Fix.** A value that comes back within 5e-7 of itself has arrived, which allows for 32 bits too. Queries show the model's own values. Commands of earlier formats fail again, as they did.

**Test.** `test_a_model_may_round_what_it_is_given`, in `tests/bmi/test_grids.py`, failed before. The finder's script passes.

**Cost.** A model that ignores a change of less than that is not found out.
