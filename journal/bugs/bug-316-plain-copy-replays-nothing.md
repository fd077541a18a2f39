# Bug 316: a plain copy of a live or crashed log replayed with no commands and no error

State: fixed

The project's notes admitted it, and a model reproduced it: a run with three commands, `cp` of the `.sqlite` file, and a replay that applied none.

**Cause.** The records were in the `-wal` file, and the mark that would have shown it stayed behind too.

**Fix.** Every release turns the journal off as it closes a log, which the file's header shows. A replay refuses a file whose header says that it was in use, if it has neither a `-wal` file nor a mark.
A gateway needs no such check, since the run's folder has marks.

**Test.** `test_a_plain_copy_of_the_log_is_replayed_whole_or_refused`, in `tests/log/test_operating_copies.py`. It failed before for a running and a killed gateway, and passes.
