# Bug 1614: a WebSocket subscription sorted its named gauges

State: fixed

A model subscribed to three named points, and got 20, 30, 10 where a query gave 10, 20, 30.

**Cause.** The front sorted the arguments of everything but queries, though only commands need that.

**Fix.** It sorts only a command's.

**Test.** `tests/front/test_json_as_typed.py`.

**Cost.** None.
