# Bug 1269: a series that a BMI model refuses holds back its other inputs

State: open

A model found it, testing the fix of bug 1265. Release cdf9a99a doesn't have it.

**How.** While the model refused one series' values, another input's good series was never sent, and nothing named that input. A good `set` was `failed`. The status also kept the refusal after a good series had replaced the bad one, and exited with 3.

**Cause,** by reading. All series, and a `set` that comes next, share one call of the reaction that sends the inputs. That call stops at the first refusal.

**Tried, and undone.** Sending each input by itself made the failed `set`s in a release's log resume to another state.

**Left to try.** Go on past a refusal only if the refused value is a series'.

**Test.** `test_a_good_set_applies_while_the_model_refuses_a_series`, in `tests/bmi/test_command.py`, is expected to fail. The other series and the status have no test.
