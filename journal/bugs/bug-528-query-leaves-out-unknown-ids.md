# Bug 528: a query by ids leaves out those that name no point

State: fixed

Found by a model, testing as a user. `values` is shorter than `ids`, and `sum` is of the points that exist. Commands reject such ids.

**Cause.** Ids were a filter, like a region, and no answer said which of them a node holds.

**Fix.** Each partial answer of the six views that take ids now lists those of them that its ranks own, before any region, condition or limit applies (`views/ids.py`).
So a query by ids goes to every node, even if it has a region. The gateway refuses the ids that nobody listed, in the words that commands use. Both lanes run the same code. Gathers take no ids.
A refusal would end a subscription to particles as soon as one left the domain, so `allow_unknown=True` lists them in the reply instead. A partial reply does neither, since a silent node may hold them.

**Options that lost.** A count can't stand in for the list, since a region, a condition or a NaN also lowers it, and it names no id. A bitmap over the ids asked for would be 25 kB from each of 4,096 ranks at the limit of 200,000 ids; the lists add up to 1.6 MB.

**Test.** `test_a_query_for_an_id_that_names_no_point_is_refused` in `tests/views/test_points.py`.
