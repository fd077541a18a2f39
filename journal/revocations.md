# Where a revocation is kept

**The problem.** `token revoke` exited with 0, and the token steered again after a handover to an older copy of the folder ([bug 861](bugs/bug-861-revoked-token-comes-back-from-a-copy.md)).
Bugs 88, 240, 306 and 450 had each closed one other way back.

| Option | What it misses |
|---|---|
| `spare --replace` asks the old gateway | A gateway that is dead, and every move and restore |
| A file in the gateway's data folder | A log in etcd, and backups |
| All tokens in the log | Revoking would do nothing without a quorum, and tokens outlast a run's log |
| **Revocations in the log and the folder** | A log that is older than the revocation, or new, together with an older folder |

The last was chosen, since whatever goes on with the run must have its log. It is one field of the log's control record, which earlier releases pass over.
A gateway refuses the token as soon as it hears, and confirms once the log and its folder have it.

What that misses, no gateway can know. So the default is turned round. When `init`, `run` or `demo` starts from a folder whose inode is not the one in `cluster.json`, its tokens are *in doubt* until `token adopt`.
For the same reason, revoking in a copy is no success: the original would not know.

**Limits.**

- `token adopt` is the owner's word. It brings a token back if neither that folder nor its log has the revocation. So does copying an old `tokens/` into a new run's folder.
- Files that are [put back in place](bugs/bug-880-folder-put-back-in-place-revives-a-token.md) are known by their inodes and times of birth. A snapshot of the whole disk keeps both, and a file system with no such times may give an inode out again.
- A gateway that is simply started on an old copy of the folder and of its log, with no `init`, reads just what it would have read before the revocation.
- A gateway with an older folder, that can read neither the log nor another gateway, lets the token watch. It can log no command.
- A revocation that reached no gateway [exits with 1](bugs/bug-875-untold-gateway-takes-a-revoked-token.md).
