# Bug 128: a rank in a container was called dead while alive, and alive while dead

State: fixed

Found by two models, testing queries and the operator's tools. A rank in its own PID namespace was `dead` at any slow
step, so a second job could take its run. A crashed one that had been process 1 was only ever `stalled`, so the run could not be resumed.

**Cause.** The rank wrote its process id in shared memory, and the agent looked that up in another namespace.

**Fix.** The rank holds a POSIX lock on its file. `F_GETLK` says whether it lives, and gives its id as the asker sees it. That id
also serves to see a stopped rank, to survey its cores, and for `livesteer ps`. `flock` and open-file locks would not do: a forked
child keeps them alive, and they name no process. An agent that can't see the rank's namespace can't tell stopped from working.

**Test.** `tests/agent/test_life.py`, beside the agent and in a namespace, with a forked child that outlives the rank. The three scripts pass.

**Cost.** The layout of shared memory changed, so ranks and agents must be of one release.
