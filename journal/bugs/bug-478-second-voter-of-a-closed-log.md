# Bug 478: if the founder stops before the log opens, the second voter can't restart it

State: fixed

CI found it: `test_both_restart_one_after_the_other[is a voter]`, in `tests/log/test_operating_own_etcd.py`, failed now and then. With ten copies at once on five cores, 5 of 30 failed.
In each, the founder had ended about 0.1 s after its partner became a voter. Commands then waited for the absent third. None was lost.

**Cause.** A witness counted only if its newest folder was also its best. A folder whose log is still closed ranks below an older, open one with the same records, so the witness was dropped.

**Fix.** The sighting is checked against the newest folder, and counts if the best holds all that folder's records. Ranks are unchanged.

**Rejected.** Taking the newest folder for the best. Its term is one that most members haven't seen, so it would lose to a stale third disk if all three came to compare.

**Tests.** That test, unchanged, passed 30 of 30 under the same load. `test_the_second_voter_restarts_a_log_whose_founder_stopped_before_opening_it`, in `tests/log/test_member_pairs.py`, holds the log closed, and failed without the fix.
