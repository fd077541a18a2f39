# Bug 794: a power cut soon after `init` emptied the connection file

State: fixed

Found by a model, testing release cdf9a99a. The log was whole, but nobody could connect.

**Cause.** Files were renamed into place with no sync.

**Fix.** The one function that writes them syncs the file and its folder.

**Test.** `test_every_file_that_init_renames_into_place_has_been_synced`, in `tests/launch/test_moving.py`.

**Cost.** Two syncs for each of about ten files, at `init` and `replace`.
