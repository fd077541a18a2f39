# Bug 446: a subscription followed later changes to the list that gave its region

State: fixed

Found by a model, testing the clients. Three subscriptions made from one reused box all answered for the last box.

**Cause.** The client kept the caller's own lists and encoded them at every poll. A stream read its region late too.

**Fix.** `arguments.kept` copies the arguments of every view, and a gather's region, when the request is made.

**Test.** `test_a_subscription_keeps_the_region_that_it_was_given` in `tests/client/test_sending.py`, and one
for streams in `tests/client/test_labels.py`. It failed before the fix and passes with it.

**Cost.** One deep copy of a query's arguments in the client, not measured. A gather's region now has the 4 MiB limit of other
arguments.
