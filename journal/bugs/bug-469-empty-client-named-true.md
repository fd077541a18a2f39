# Bug 469: an empty client= in a query string became the name 'true'

State: fixed

Suspected by a model, testing the clients, and reproduced by another. The command was accepted, so scripts with an unset variable
would share one name and its sequence numbers.

**Cause.** Every empty option was read as a flag, as in `?wait`.

**Fix.** Only options that are flags are. An empty `client` gets status 400.

**Test.** `test_an_empty_client_is_refused` in `tests/client/test_labels.py`. It failed before the fix and passes
with it.

**Cost.** None.
