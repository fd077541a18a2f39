# Bug 884: the console showed a dead run's track as whole, and dropped it at the resume

State: fixed

**Found by.** A model, testing a fix.

**How it showed.** After a death, the map went back to the gateway's last copy, which lacked a peak that it had shown, with no warning. A resume from before the track began moved its viewer to the live field. So did an address of a track that had since been forgotten.

**Cause.** The page didn't compare the copy's step with the run's. It took an order that the ranks lacked for gone.

**Fix.** The map and its files name the missing steps. An order that a resumed run has yet to come to stays listed, and a name finds its newest order.

**Test.** `tests/console/test_kept.py`.

**Cost.** None.
