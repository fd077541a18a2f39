# Bug 1092: a second, equal command under a name that recurs is taken for a repeat

State: shown to be impossible

[The project's records](../command-names.md#what-no-rule-closes) admitted it, and a model wrote down why. A sender uses one `Idempotency-Key` for two equal commands, and only the first applies.

Take two senders. One repeats its request because the answer was lost, after any delay. The other got its answer, and after the same delay sends the same bytes as a new command.
A proxy can lose an answer that the gateway has seen delivered, so every gateway sees the same from both. Promise 2 says that the first's command applies once, and so the second's does too.

| Weighed | Why it is no cure |
|---|---|
| Keys that expire | A later repeat applies twice |
| Refusing a name once its answer has been sent | A sender whose answer was lost is told that a logged command has failed |
| Only names that a gateway has issued | A sender can use one of those twice just as well |
| Guessing from whether the answer was delivered | That was built once, for nameless commands, and was [wrong in five ways](../command-names.md) |

A different command under the name is refused. An equal one gets the first's index and outcome, and the header `Idempotent-Replayed`, so its sender can see that nothing new was logged. `tests/front/test_names.py` shows both. Its test of a cure is expected to fail.
