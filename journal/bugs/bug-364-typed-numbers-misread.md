# Bug 364: the shell misread `1e-400` and `1,000`

State: fixed

Noticed by a model, testing the clients. In a command line or a URL, `1e-400` became 0, and `1,000` became the list or point (1, 0). The console refused both, but read `[1e-400]` as `[0]`.

**Cause.** Text went to JSON's parser and then to `int` and `float`, which round to 0 and take leading zeros.

**Fix.** A number that isn't 0 and would become 0 is refused. So is a comma between an unpadded whole number and one that starts with 0, as in `1,000` and `0,05`. The console checks each number within JSON as it does a lone one.

**What stays.** `1,500` for an array or point is two numbers, since that is how the manual writes a list. JSON bodies and Python's literals are rounded as those languages say.

**Cost.** `100,050` must be written `100,50`. `007,012` passes.

**Tests.** `tests/client/test_typed_numbers.py`, and the first of `tests/console/test_intent.py`. Both failed before.
