# Bug 1308: two lost members of five could not be replaced once the log had closed

State: fixed

Found by a model, testing as an operator. Two hosts were lost, and a third member restarted. `replace` failed for both, and advised itself. Release cdf9a99a has it too.

**Cause.** It allowed for only one absent member.

**Fix.** It also goes ahead if most of all members are running, or wait with sound disks. Every acked command is on one of those.

**Test.** The last in `tests/log/test_others.py`.

**Cost.** None.
