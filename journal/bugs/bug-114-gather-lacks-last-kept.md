# Bug 114: `gather` lacked the `last_kept` that its error asked for

State: fixed

Found by a model, testing the clients. After a crash, the error said "ask with last_kept", and that raised `TypeError`.
Gathers, streams and the HTTP route now take it.

The test of a hung run in `tests/client/test_what_is_true.py` failed before and passes now, as does the case that showed
it.

That case's control, which gathers on a new connection without `last_kept`, is now refused. The kept step lacks a confirmed command, which
the fix of bug 100 forbids.
A model that didn't write the fix confirmed that the control rejects right behaviour: it passes with `last_kept=True`.
