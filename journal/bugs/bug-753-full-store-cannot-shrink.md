# Bug 753: a smaller `--store-size` freed no space

State: fixed

A model found it, testing release cdf9a99a.

**How.** After a resume with 4MB, the store still had 47 MB, and recorded nothing.

**Cause.** The store refused a write before it came to drop the oldest, and SQLite gives no pages back unasked.

**Fix.** It drops the oldest as it opens. On a short disk it then runs `VACUUM`, if there is room for that. Free pages within the file count as room.

**Test.** `test_a_smaller_limit_makes_room_on_a_nearly_full_disk`, in `tests/past/test_store.py`.

**Cost.** That one start copies what stays.
