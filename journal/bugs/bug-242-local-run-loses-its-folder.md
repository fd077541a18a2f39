# Bug 242: a local run took no more commands after a logout

State: fixed

Found by a model, trying to break the fix of bug 142. Under `livesteer run`, once `/dev/shm` was emptied, a scatter or an agent's restart stopped all commands.

**Cause.** A local run keeps its nodes' folders inside one of its own. The agent made its node's folder again, but not that one.

**Fix.** Whoever enters a node's folder makes its parent too, if that is a local run's or is under `/dev/shm`. A missing `--shm-dir` elsewhere is still an error, since it may be a tmpfs that is not
mounted. A local run's folder that another user has made meanwhile is refused. The launcher's lock was on the old folder, so the next local run would have swept the new one away. The sweep now heeds the locks on the nodes' folders.

**Tests.** The last two of `tests/frames/test_emptied_shared_memory.py` failed before and pass now.
