# Bug 966: one of two gateways left with the only arrays while the other was down

State: fixed

A model found it, testing the last change for bug 1120, which caused it. `replace` exited with 0.

**Cause.** Only the gateway that stays is asked to take the data, and a silent one was passed over, as is right among three.

**Fix.** If it is the only one, `replace` refuses until it is up, or the operator gives `--gone`.

**Test.** `test_one_of_two_gateways_does_not_leave_while_the_other_is_down`, in `tests/launch/test_replacing.py`.

**Cost.** That refusal.
