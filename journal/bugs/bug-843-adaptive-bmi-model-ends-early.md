# Bug 843: a BMI model that picks its own steps ended early

State: fixed

Found by a model, testing the fix of [bug 827](bug-827-bmi-model-stepped-past-its-end.md). That fix caused it. After one long step, a model stopped at 55 of 80, with status 0. One that knew its step only after an update crashed.

**Cause.** The clock guessed the next step from the last, and stopped if that didn't fit.

**Fix.** The guess is gone. A model is updated until its own time reaches the end, within rounding. A step that it declares decides only whether `update_until` is tried first.

**Test.** `test_a_model_that_picks_its_own_steps_reaches_its_end` in `tests/bmi/test_clock.py`, which failed before.

**Cost.** A model with fixed steps and no `update_until` may pass its end by less than one step, as in the release. Beforehand, it can't be told from one that shortens its last step.
