# Bug 2321: at a cadence of three, a command can apply six steps after its ack

State: open

A model listed it, checking [the test that had allowed five](../lucky-seed-of-gathering.md). Release 0.3.0 has it too. It is a wait, and loses nothing.

**Cause.** At steps of 5 ms, a command can reach the nodes just after the ranks have cast that step's ballot. From the first ballot that it can catch, it takes at most five steps.

| Cadence | Step | Most steps from the ack, in 12 seeds | The old limit |
|---|---|---|---|
| 1 | 5 ms | 2 | 3 |
| 1 | 100 ms | 1 | 3 |
| 3 | 5 ms | 6, in 10 of the seeds | 5 |
| 3 | 100 ms | 2 | 5 |

**Tried.** Nothing. An ack that waited for the nodes would meet the limit, but no command would apply sooner.

**Test.** `test_a_command_applies_within_five_short_steps_of_its_ack_at_a_cadence_of_three`, in `tests/races/test_gathering.py`, is expected to fail.
