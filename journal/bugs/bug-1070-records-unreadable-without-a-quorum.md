# Bug 1070: records and alarms couldn't be read while the log had no quorum

State: fixed

A model had noted it as a lead. Release cdf9a99a has it too.

**How.** `series` and `alarms` raised `Unavailable`, though the gateways held all the values.

**Cause.** Each read first refreshed the log, lest it miss a reused name or a resume.

**Fix.** A gateway that hears all ranks, and has every order that they have applied, gives the log half a second and then goes on. Any other still needs the log, since it can't tell what it has missed.

**Test.** `test_the_past_can_be_read_while_the_log_cannot`, in `tests/past/test_owed.py`. It was not run against a real etcd.

**Cost.** None.
