# Bug 959: an unread column with a like name hid a forcing file's unit

State: fixed

A model found it, testing the fix of [bug 952](bug-952-one-unit-hides-another.md), which caused it. Beside a column `flow_obs`, `flow_units` was passed over, and cfs were applied as m³/s. And a period's unit of `s` was taken for the time's.

**Cause.** That fix guessed which column a statement was about, and could guess it away from one that had no other.

**Fix.** A statement in doubt is passed over only by a column whose unit is stated elsewhere.

**Test.** Two more cases of `test_no_statement_of_a_unit_hides_another`.

**Cost.** `Level units: m` above a bare `inflow` is refused. Put the unit in the heading.
