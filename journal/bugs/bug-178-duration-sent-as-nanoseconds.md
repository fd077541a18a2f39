# Bug 178: A NumPy duration was sent as its count of nanoseconds

State: fixed

Found by a model, testing clients and files. Five seconds became a `dt` of 5e9.

NumPy counts a duration among the integers, and gives one in nanoseconds as a plain number. Dates and durations are now
refused as arguments, as a schedule's moment and as timeouts, since the client doesn't know the unit of the simulation's
time.

The tester's test in `tests/client/test_arguments.py` failed before and passes now.
