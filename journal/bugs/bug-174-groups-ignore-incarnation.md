# Bug 174: HTTP groups and schedules ignored `incarnation`

State: fixed

Found by a model, testing clients and files. They were applied to the object that had replaced the one
meant.

The gateway looked at the option only for a single command. It now holds for each command within that gives none of its
own.

The tester's test in `tests/client/test_arguments.py` failed before and passes now.
