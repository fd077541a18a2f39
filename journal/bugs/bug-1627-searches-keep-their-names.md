# Bug 1627: searches of the history filled a gateway's memory

State: fixed

A model searched for 200 users' names of 3 MB each, with a token that may only watch. The gateway kept 576 MB.

**Cause.** A cache of 4,096 names saved one CRC of each.

**Fix.** The cache is gone. A limit on names was not needed.

**Test.** `test_a_search_keeps_no_name_that_it_was_given` in `tests/races/test_large_requests.py`.

**Cost.** One CRC of a short name for each indexed write.
