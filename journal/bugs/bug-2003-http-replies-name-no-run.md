# Bug 2003: replies over HTTP and in the shell named no run

State: fixed

A model found it, testing the clients. `run_id` and `parent_run_id` were empty over HTTP and WebSocket, and `--json`, `.npz` files and contours had neither.

**Cause.** Only the Python client filled them in, from its login.

**Fix.** `Conversation.naming_run` gives the text protocols a copy with the ids. It is a copy since a Python client may be sent the same object. An update is named once, for all its subscribers.

**Test.** `tests/front/test_run_ids.py`.

**Cost.** About 22 bytes in each reply that is JSON. The Python client's replies take no more bytes or work.
