# Bug 1525: a record that makes uneven ranks meet is thinned only after 15 to 30 s

State: tried and failed

A model found it, testing the fix of [bug 1521](bug-1521-tracks-pay-for-a-records-audit.md), which did not cause it. Release cdf9a99a did not show it in its one run, so a fix since then has probably made it longer.

**How.** Three uneven ranks never call `agree`, and their triangles keep changing. A record of every step's sum, beside a small track, took the step from 42 to 83 ms for 15 to 32 s, in four runs of four. The budget held after that.

**Cause.** Those ranks' periods last about 4 s. In one traced run:

- The first two charged orders only 1%. By reading, a period that takes twice its usual time is excused as a rank's stop.
- Records' debt grows by at most half their credit in a period, so that one hiccup costs no step. That took three more.
- The new pace took a further period to act.

**Tried.** With no limit on the debt's growth, the simulated run added 18% from its 5th to its 15th second, where it had added 41. That still misses the 5%, and one stall inside a record would then cost it steps. It was not kept.

**Since then,** two long periods [overdraw the monitors' account](../newest-yields.md), and the simulated record is thinned after 12 s. Its ballots are 74 steps apart, so no rule that waits for one can act within 5 s.

**Test.** `test_a_record_whose_audits_are_too_expensive_is_soon_thinned`, in `tests/simulator/test_changing_cells.py`, is expected to fail from 5 s on, and passes from 20 s on.
