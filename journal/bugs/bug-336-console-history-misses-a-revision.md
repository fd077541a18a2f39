# Bug 336: the console's history kept an outcome that a resume had revised

State: fixed

Found by a model, testing the console. An action that the resumed run rejected was still shown as applied.

**Cause.** The list was read again only when the status changed, and a repeated action changes none of its counts.

**Fix.** While a resumed run is running, it is also read every 3 s. A count of revisions in the status would have been a new field that every gateway must agree on.

**Cost.** Two more requests in 3 s for each console of such a run.

**Test.** `tests/console/test_history.py`, in a real browser, which its finder saw fail.
