# Bug 201: After a resume, a client that only watched waited for other people's commands

State: fixed

Found by a model, testing clients and files. Every query raised `Unavailable` until the resumed run had
caught up. A new connection was served. A second tester found it too, as bug 202.

A client carried the highest index that any reply had shown, across attempts. It now carries only those of outcomes that
it was told. Within an attempt the step already says as much, and gateways add every saved outcome by themselves.

The tester's test in `tests/client/test_watching.py` failed before and passes now. An HTTP client that
passes a reply's index in `seen` still waits for it, as it asked.
