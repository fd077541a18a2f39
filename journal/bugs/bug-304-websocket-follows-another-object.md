# Bug 304: a WebSocket subscription went on with an object that was declared in another way

State: fixed

Found by a model, testing the clients. Its replies changed from metres to feet.

**Cause.** Python's subscriptions send the object's key with each poll. The gateway's own polls, for a socket, sent none.

**Fix.** They send the key that the object had when the subscription first found it.

**Test.** The second of `tests/client/test_watching.py`, which its finder saw fail.
