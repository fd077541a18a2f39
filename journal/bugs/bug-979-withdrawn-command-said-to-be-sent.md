# Bug 979: a signed-out tab said that a withdrawn command would be sent

State: fixed

A model found it, testing the console. The words came with this release's sign-out.

**How.** After **Sign out** and **Withdraw**, the page still said "It is sent if the same user signs in here again". It was not sent.

**Cause.** Those words didn't depend on the withdrawal, and a signed-out tab can't ask the log.

**Fix.** It says that the command won't be sent again, and that only signing in can show whether the log has it.

**Test.** `test_a_command_that_may_have_left_the_page_is_withdrawn_in_the_log`, in `tests/console/test_intent.py`, failed before in its case that signs out.

**Cost.** None.
