# Bug 1923: a client with an open connection could crash as it exited

State: fixed

A model saw one segmentation fault in about 250 exits.

**Cause.** The connection's uvloop runs in a daemon thread. A timer or message that wakes it after Python has been finalised makes it call into an interpreter that is gone. A C exit handler that sleeps widens that window, and the crash then came at each try.

**Fix.** Once all exit handlers have run, each loop's thread is held on a lock for good, and its connection counts as closed. CPython drops the arguments of exit handlers at that moment, so a destructor does it.

**Options.** An ordinary exit handler would run before any that the user registered earlier, and those may still need the connection. Stopping the loop may start a thread to end its executor, which Python 3.12 forbids then.

**Test.** `tests/client/test_exiting.py` ended with signal 11 before. It has run only in Python 3.11.

**Cost.** One round trip to each open connection's thread at exit.
