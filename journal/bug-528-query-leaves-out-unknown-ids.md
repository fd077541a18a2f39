# Bug 528: a query by ids leaves out those that name no point

State: open

Found by a model, testing as a user. `values` is shorter than `ids`, and `sum` is of the points that exist. Commands reject such ids.

**Cause.** Ids are a filter, like a region, and no answer says which of them a node holds.

**Why it is open.** A count can't stand in for that, since a region, a condition or a NaN also lowers it. Every partial answer would need a new part, and nodes outside the region would have to be asked.
A refusal would also end a subscription to particles as soon as one left the domain, so a field in the reply may be the better cure.

**Test.** One in `tests/views/test_points.py` is expected to fail.
