# Bug 788: two replacements in a row closed the log

State: fixed

Found by a model, testing release cdf9a99a. Both exited with 0, and nothing was acked for 75 s.

**Cause.** Nothing checked that the first successor had joined.

**Fix.** The gateway logs a member's replacement only if the others are a quorum without it. The gateway checks, since the operator's host may not reach the members.

**Test.** `test_a_second_member_is_replaced_only_once_the_first_ones_successor_votes`, in `tests/launch/test_replacing.py`.

**Cost.** The refusal comes after 20 s, in which the successor may join.
