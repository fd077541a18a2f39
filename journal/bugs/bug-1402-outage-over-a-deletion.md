# Bug 1402: an outage across a deletion lost the records that the nodes had kept

State: fixed

A model found it on real processes. Release cdf9a99a has it too.

**How.** A gateway or a station was down for 4 s, and meanwhile the solver deleted a mesh, or declared it with another domain. Every step of the outage up to there became a gap, and an alarm that was passed in it never acted.

**Cause.** An answer can be read only by the declaration that it was made for, and the gateway knew only today's.

**Fix.** The agent holds the answers, so it also keeps the last 16 declarations that have gone, within 128 KiB, and lists them with its objects. It keeps none unless an order names the object.
Keeping them in the gateways' store was weighed. That misses a declaration which comes and goes within the outage.

**Test.** `tests/past/test_deleted_objects.py`.

**Cost.** The tree's catalogue carries those declarations. A plain new field made every run's rosters longer, which moved the seeded trials off a rare branch. Steps from before the last 16 changes in one outage are still a named gap.
