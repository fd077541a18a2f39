# Bug 1066: a restarted gateway gave the earlier track of a reused name

State: fixed

A model found it, testing the fixes. Release cdf9a99a has it too.

**How.** The gateway was killed just after the new track had begun. Until it heard the ranks, it gave the old one as whole.

**Cause.** Its stored list of orders lags by up to 0.25 s, and a forgotten track's copy was served at once.

**Fix.** With no `order=`, the gateway first waits to hear whether there are ranks. If those have died within that quarter second too, the earlier track is still given, marked as forgotten.

**Test.** `test_a_gateway_that_has_yet_to_hear_the_ranks_does_not_give_an_earlier_track_of_that_name`, in `tests/tracks/test_lost_copies.py`.

**Cost.** Such a read can wait a second or two after a gateway's start.
