# Bug 172: A scatter of a netCDF4 variable, or of masked rows, wrote the fill value

State: fixed

Found by a model, testing clients and files. The bed became 9.97e36 in the gaps.

The mask was looked for on the object as given, and converting it to an array then dropped the mask. It is now looked
for after converting, and within lists.

The tester's test in `tests/client/test_arguments.py` failed before and passes now.
