# Bug 168: Several gathers to NetCDF at once killed the client

State: fixed

Found by a model, testing clients and files. `asyncio.gather` of three gathers to `.nc` ended in a
segmentation fault.

Each gather saves in its own thread, and NetCDF's C library can't be used from two. One lock now covers each write and
its reading back. A user's own threads that use NetCDF are outside it.

The tester's test in `tests/export/test_on_a_cluster.py` failed before and passes now.
