# Bug 530: in a resumed run, a `seen` that is far ahead holds up everybody's later commands

State: fixed

Suspected by a model from reading, and shown by another. In the simulator, one client claimed step 212 of a resumed run, and another's command applied at 213. A real gateway acked an HTTP command that claimed step 1,000,000.

**Cause.** A command waits for the step that its sender has seen, and the log applies in order. A gateway took the sender's word, since it may itself be behind.

**First fix.** HTTP alone waited a second to hear of the step, and otherwise answered 503. Connected clients were still believed.

**Fix.** The step in an entry is now always the newest that the nodes have reported to that gateway, and never a client's number. The rule is in the gateway, so it holds on every front. A command that claims more waits up to a second for the news. Then the gateway asks every node, whose answers come behind any report on the same link. If all answer, the claim is false and the refusal is final. If not, the refusal is `Unavailable`, and the client tries again or elsewhere.

**Not chosen.** Ranks could ignore a step of their own attempt, since a true one is behind them already. That leaves a false step which is acked just before a crash, and then holds up the next attempt.

**Tests.** The last three in `tests/races/test_fences.py`.
