# Bug 180: An integer beyond 2^53 with a plus sign was rounded

State: fixed

Found by a model, testing clients and files. What JSON refused was read as a float. Whole numbers are now
read as such, in the shell and in URLs.

The tester's test in `tests/client/test_arguments.py` failed before and passes now.
