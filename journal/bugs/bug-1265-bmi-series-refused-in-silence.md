# Bug 1265: nobody was told that a BMI model refused a series' values

State: fixed

A model found it, testing the clients. Release cdf9a99a has it too.

**How.** A roughness followed a series down to 0, which `set_value` refused. It stayed at 5, and neither the status nor the output said so.

**Cause.** The driver dropped `ModelRefused`, taking it that a command had failed. A series' later steps have no outcome.

**Fix.** The status lists it until that series is cancelled, or its parameter is set, and the output has a warning.
By reading, a refusal also kept `job stop` from being seen, so the stop is now a reaction.
Sending the variables after a refused one was undone: a model, testing that, saw an earlier release's log resume to another state.

**Test.** `test_the_status_says_so_while_the_model_refuses_a_series`, in `tests/bmi/test_command.py`. The finder's script passes.

**Cost.** None.
