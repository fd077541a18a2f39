# Bug 344: a hung run's last step was lost if shared memory was emptied and its agent restarted

State: fixed

A limit of the fix of bug 142, which a model repeated: `last_kept=True` gave `Incomplete` for good, and blamed the node's link.

**Cause.** A removed file reaches a new agent only when its rank hands it over, and a hung rank does nothing.

**Fix.** An agent that finds no rank at its start looks once in `/proc/locks` for processes with a lock on that device, and opens their removed files of its own folder through `/proc`. It checks the name again
once the file is open, which answers the earlier worry about another process's file. The ranks' lists of objects are gone too, so until they return it reports the objects of their frames. Without that, a gateway that had also restarted knew of no object.

**Limits.** Ranks that the agent can't see, as in another container, still have to hand over. If the ranks have ended, the kernel freed the memory with the agent's last descriptor, and nothing can bring it back.

**Test.** `tests/frames/test_emptied_shared_memory.py` failed before, and passes now.
