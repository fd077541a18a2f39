# Bug 142: emptied shared memory hid ranks for good

State: fixed

A known limit, which a model repeated, testing the operator's tools. After systemd's `RemoveIPC`, a restarted agent never found its ranks, and no command applied.
By the code, an agent that kept running could fetch no large array either, and never heard a resumed job's ranks.

**Cause.** Ranks and agent meet by the names of files, and a removed file can't be given a name again.

**Fix.** The agent makes the folder anew. Whenever the ranks settle their accounts, each looks whether its file has lost its name. If it has, and there is an agent that it has not yet
met, it makes its small files again and hands that agent the descriptor of its frames, over the socket that already carried timers. A symbolic link into `/proc` was
considered, but fails across containers, and could lead to another process's file.

**Test.** The last of `tests/system/test_local.py`. The script passes.

**Cost.** One `fstat` in each rank whenever accounts are settled. Ranks that have hung or ended can hand nothing over, so their last step is then lost with their agent.
