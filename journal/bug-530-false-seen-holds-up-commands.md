# Bug 530: in a resumed run, a `seen` that is far ahead holds up everybody's later commands

State: partly fixed

Suspected by a model from reading, and shown by another. In the simulator, one client claimed step 212 of a resumed run, and another's command applied at 213. A real gateway acked an HTTP command that claimed step 1,000,000.

**Cause.** A command waits for the step that its sender has seen, and the log applies in order. A gateway took the sender's word, since it may itself be behind.

**Fix.** An HTTP command that states a step waits a second at most for the gateway to hear of it, and otherwise gets 503 with nothing logged. The refusal isn't final, so a true `seen` at a gateway that is cut off costs only a retry.

**What is left.** The Python client and the console take `seen` from replies, so they are still believed, and their commands are acked by a gateway that is behind. A WebSocket client of one's own is believed too.

**Test.** One in `tests/races/test_fences.py` is expected to fail.
