# Bug 188: After a resume, `step_min` with `seen` answered at once from an earlier step

State: fixed

Found by a model, testing clients and files. `step_min=1000000` got step 4.

A newer attempt excused a query from `step_min`, so that subscriptions would see a resume at once. That exception is
gone. A subscription's poll now runs out, after two seconds at most, and its plain query then finds the new attempt.

The tester's test in `tests/client/test_watching.py` failed before and passes now. The cost is that
delay.
