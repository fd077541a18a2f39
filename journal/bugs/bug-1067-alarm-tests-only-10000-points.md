# Bug 1067: an alarm on `values` tested only the first 10,000 points

State: fixed

A model found it, testing the fixes. Release cdf9a99a has it too.

**How.** It never fired for the other 2,000, and said that it had missed nothing. A record was cut likewise. Its limit also wasn't rounded for a float32 field, as in [bug 845](bug-845-float32-film-in-contours-and-alarms.md).

**Cause.** Nothing looked at a listing's `total`.

**Fix.** A listing is tried when it is ordered, and refused if it is cut short. One that outgrows its limit later lacks those steps, and the status says why. A record that was given a `limit` keeps what it asked for.
The first version kept such an alarm from firing on the points that were listed. Another model found that, and it now does.

**Test.** `test_a_listing_that_is_cut_short_is_refused_and_a_whole_one_is_tested_in_its_own_type`, in `tests/past/test_owed.py`.

**Cost.** Large listings need a `limit`.
