# Bug 177: `to_yt` gave density in kg/m3 as g/m3

State: fixed

Found by a model, testing clients and files. A unit that yt couldn't parse was passed as empty, and yt
then supplied its own for a name that it knows.

Powers and products in the usual spellings, such as `kg/m3` and `cm s-1`, are now written as yt wants them. Anything
else is passed as dimensionless. Lengths default to the mesh's `unit`, where they were always metres.

The tester's test in `tests/export/test_on_a_cluster.py` failed before and passes now.
