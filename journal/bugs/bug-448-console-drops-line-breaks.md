# Bug 448: the console dropped the line breaks of a text argument's default

State: fixed

Found by a model, testing the clients. A default of `dt=1`, a line break and `5` was sent untouched as `dt=15`.

**Cause.** An `<input>` strips line breaks from its value.

**Fix.** Such a default gets a `<textarea>`. That turns CR LF into LF, so text that is untouched is sent as the declared default.

**Test.** `test_the_console_sends_an_untouched_default_as_it_is` in `tests/client/test_sending.py`. It failed
before the fix and passes with it.

**Cost.** None.
