# Bug 792: after SIGINT, `tend` neither ended nor tended

State: fixed

Found by a model, testing release cdf9a99a. A lost gateway host was never replaced.

**Cause.** It assumed that the command had had the signal too.

**Fix.** An idle process in its own group shows whether that is so. If not, the command gets SIGTERM. Hosts are replaced until it has ended, and a further SIGINT kills it.

**Test.** `test_sigint_ends_tend_and_reaches_its_command_once`, in `tests/launch/test_tending.py`.

**Cost.** One more idle process.
