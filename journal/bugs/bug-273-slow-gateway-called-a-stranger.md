# Bug 273: the console called a gateway that was slow to read its tokens a stranger

State: fixed

A model suspected it while reading the fixes, and another reproduced it. After a restart with a stalled token folder, the console gave up at the eighth try.

**Cause.** The gateway refused challenges until it had read all the tokens. Each refusal uses up one of the page's eight riddles, which must never be asked twice.

**Fix.** It answers with the authority that it read on starting, so each try renews the riddles. A listener that drops eight challenges is still a stranger, since the page can't tell why it did.

**Test.** `test_a_console_outlasts_a_gateway_that_is_long_in_reading_its_tokens`, in `tests/console/test_port_holders.py`, failed before.
