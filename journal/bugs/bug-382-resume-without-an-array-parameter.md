# Bug 382: a resume that no longer declared an array parameter failed every `set`

State: fixed

Found by a model, comparing this release with 8e7a9b2. It duplicates bug 378, whose page has the cause and the fix.

**Test.** `tests/rank/log/test_repeats.py`, which passes.
