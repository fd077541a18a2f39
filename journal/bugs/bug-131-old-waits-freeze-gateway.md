# Bug 131: Waits for old commands froze the gateway, or took it to 1.2 GB

State: fixed

Found by a model, testing the clients. 1,400 waits for old commands left another user's command in doubt. 1,000 waits
for scatters took the gateway to 1,177 MB.

Each wait for a command outside the cache read and decoded up to 256 records, and all did so at once.

Such lookups now go one at a time, and each connection has one in the queue, so a newcomer doesn't wait behind
thousands. The last page read is kept, which serves its neighbours. Waits for recent commands take no lock. Putting the
lock in the log's reader was rejected, since the ranks' own reads would queue there too.

The test in `tests/races/test_old_requests.py` failed before and passes now, as do both cases that showed it.
