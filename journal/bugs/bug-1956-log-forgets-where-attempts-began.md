# Bug 1956: the log forgot where its oldest attempts began

State: fixed

A model found it in [the search for caps](../caps-that-drop-the-oldest.md). Beyond 4,096 resumes the log dropped the oldest attempt's origin. Readers then took that attempt to have followed the one before it, which is false after a resume from an older checkpoint.

**Fix.** The log keeps them all.

**Test.** `test_the_log_keeps_where_each_attempt_began`.

**Cost.** Three more numbers for each resume, in every record that changes the log's control state.
