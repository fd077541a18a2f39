# Bug 1408: a skip changed the past before the skipped command

State: fixed

A model found it on real processes. The fix of [bug 1077](bug-1077-what-if-alarm-forgotten-in-an-outage.md) caused it.

**How.** A limit was passed while the gateway was down, and the alarm's `forget` was logged before any firing. A later branch or resume, which skipped only a command at step 228, ran the alarm's action at step 50.

**Cause.** A skip reopened every earlier alarm for all of its steps.

**Fix.** The log keeps the first step that each skip changed. A firing overtakes a logged `forget` only from that step on, or if its alarm's earlier firing is tested anew.

**Test.** `test_a_skip_gives_no_action_to_an_alarm_that_was_forgotten_before_it`, in `tests/past/test_skipped_firings.py`.

**Cost.** One more field in format 5's control record. In a branch that skips nothing and runs another solver, an alarm with a logged `forget` gets no new action. The history shows its firing as rejected.
