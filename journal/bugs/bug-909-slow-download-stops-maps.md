# Bug 909: one slow download stopped everybody's maps

State: fixed

A model found it, testing release cdf9a99a. While a watcher read two full-size windows at 3 MB/s, another user's map had no update for 26 s, and no error.

**Cause.** No update went to anybody once half of the gateway's memory was held, though one connection may hold five eighths.

**Fix.** The rule is for each user: their updates stop once they hold more than is free. For a lone user that is the same half. The last eighth is kept for queries.
Users' parts are added up four times a second, and only while over half is held. A count at each reservation would have been on every query's path.

**Test.** `test_a_map_goes_on_beside_another_users_large_download`, in `tests/front/test_updates.py`.

**Cost.** Several users' unread updates can now hold seven eighths of the memory, not half. People who share a token are one user, so a download still stops their maps.
