# Bug 1497: a station that was replaced in a copy vouches in the first folder

State: fixed

Found by a model, testing the fix of [bug 1312](bug-1312-frozen-station-vouches.md), of which it is a case that remains.

**How.** A lone gateway's successor ran in a copy while the only station was cut off. That station was replaced there, and a command was acked. The station came back, and the successor was lost. `replace` in the first folder exited with 0, and the next gateway had 1 of 2 commands.

**Cause.** The successor told a station that the first folder doesn't know.

**Fix.** [The log has one home](../one-home.md), and no station is asked. `replace` in the first folder refuses, with or without `--gone`, until the successor has started there or a person has run `livesteer adopt`.

**Test.** `test_a_station_that_was_replaced_in_the_copy_does_not_vouch`, in `tests/launch/test_replacing.py`, failed before.
