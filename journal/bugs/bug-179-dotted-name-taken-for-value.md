# Bug 179: `wind.drag=2.5` was written, as text, to the first parameter

State: fixed

Found by a model, testing clients and files. The shell took a word for NAME=VALUE only if the name was a
Python identifier.

Any declared name now counts, and a dotted name that isn't declared is refused.

The tester's test in `tests/client/test_arguments.py` failed before and passes now.
