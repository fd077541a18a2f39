# Bug 162: queries held up acked commands behind a scatter

State: fixed

Found by a model, testing the budget. Beside eight modest clients, a parameter that followed a 128 MB scatter applied after 31 s.

**Cause.** The agent fetched the array only while the queries' savings were over half full, and otherwise one slice a second.

**Fix.** The fetch is charged to commands. It keeps an even pace: 35% of the income, or 75% while queries have savings.

**Test.** `tests/bulk/test_pacing.py`. The tester's parameter applied after 0.7 s.
