# A lone gateway's log has one home

## The problem

Any copy of a run's folder could start a gateway and ack commands. `backup`, `init` and `replace` then guessed which copy was the newest, from inodes, marks and what the stations remembered. But the commands are lost when the second folder starts, and that start also wiped out the evidence.

Three scripts with real processes showed it in release f1502234. A backup and restore in a stale copy kept 1 of 5 acked commands ([bug 1495](bugs/bug-1495-adopting-tokens-vouches-for-a-copy.md)). `replace` gave a successor 1 of 2 ([bug 1497](bugs/bug-1497-replaced-station-vouches.md)). And after a run had gone on in a copy, a job in the first folder ran with 1 of 5, with no fault at all.

## The rule

The log's file says where it lives, and only that file acks. [The manual](../docs/how-to/log.md#the-logs-home) has the cases, and `log/home.py` the code.

A handover writes the new home into the old file, under its owner lock, and only if the file's home and last record are still those that were compared. So the old file needs no state of its own. It is now a copy, which is refused once it is behind, and which points to the folder to use.

## Choices

The options that lost were weighed on paper, unless it says otherwise.

| Question | Options | Verdict |
|---|---|---|
| Where is the home kept? | A file beside the marks | A sketch did that. It could not fence a living gateway |
| | A record in the chain | A start would change the log, so a copy that had only started would have parted from its backup |
| | A table in the log's file | Chosen. It has the log's lock and transactions, and backups don't carry it |
| What names a folder? | Its inode | `tar` changes it, and two machines' disks can give the same number |
| | Its path | A mid-run copy at the same path on another machine would give a stale backup that passes for whole |
| | Its path, and also the same machine or the same inode | Chosen. The inode never makes a new path the home. It can only ask for `adopt` |
| Does `adopt` begin an epoch? | Yes, as a restore does | That renames the log and restarts every role, which is too much for a mistyped host or a renamed folder |
| | No | Chosen. An epoch excuses lost commands, and `adopt` says that there are none. So a rank, checkpoint or client that holds one still stops the log |
| Does `--gone` count as `adopt`? | Yes, as it did | In bug 1497 the successor is truly gone, so an honest `--gone` would give the next one an older log |
| | No | Chosen. There is one cure, and each refusal names it |
| What does a refused gateway do? | It ends | A job would then run unsteered |
| | It answers queries, and refuses commands and resumes | Chosen, as for a damaged log |

A log of formats 1 to 5 has no table, but its mark says where it was last written. That place is treated as the home. At first the log opened as before if that place was gone, which [has ended](#an-old-etcd-and-a-folder-of-an-earlier-release).

## What the seeded operator found

`tests/simulator/homes.py` plays 40 moves for each seed with the real commands and log, on three machines that have a shared disk and their own. It copies, renames, untars, starts, backs up, restores, replaces and adopts. It checks that every ack follows all earlier ones, that a backup which succeeds is whole, that a restore names what it drops, and that the newest folder goes on after one `adopt` at most.

| Code | Seeds that failed |
|---|---|
| Release f1502234, with no `adopt` | 20 of 24: 8 forks, 3 stale backups, and 9 moves with an older log, which count those that were given `--gone` |
| The first build of this rule | 2 of 24. After the first fix below, 18 of 150 |
| With the next two fixes | 11 of 150 |
| With the fourth | 0 of 200, and 4 of 450 |
| With the fifth | 2 of 450 |

1. A home that had been handed to a host was copied there, and then renamed. Both files went on. A renamed home now needs `adopt`.
2. `replace` and `init --resume` moved a gateway out of a folder that no gateway had used, so its successor began an empty log. They now ask for `adopt`.
3. A second `init --resume` to the same host passed, though the gateway had run there in a copy. It now asks too.
4. A copy from before the first start began the run again, once the first folder had been renamed. On the machine where `init` ran, such a copy now needs `adopt`.
5. A machine's own stale copy lay at the home's path, and named the folder that asked as the home. Such a file can now show only that the asker is behind. My first fix ignored the file, and two other seeds then forked, since it was a home that `tar` had put back.

The suite plays seeds 0 to 23, and those that have failed since. Seeds 280 and 447 still forked after these fixes, until [a tester](#what-a-tester-found) ended that.

I had guessed that the log's own table would be enough. It isn't, since the most usual copy is made before any log exists. So `cluster.json` names the folder that `init` wrote, and that is the home until a gateway starts.

## What it costs

A gateway reads its log once more as it starts. That took 0.8 ms for a closed log. A log that was in use is copied first, which took 6 ms for a small one and 150 ms for one of 92 MiB. These are medians of five, on a busy machine. An ack costs nothing more.

The source grew by about 330 lines, where I had hoped to delete 250. The stations' word and the search for an original went. These stayed, because each guards something that a lone log's home doesn't cover:

- The inodes in marks, for the members' disks and records of a run on etcd.
- The birth times of tokens' files, which keep a folder that was put back from reviving a revoked token.
- The probe by which a spare proves that it shares a serving gateway's arrays and records.
- The several folders that a restore reads, after a rehearsal.

## What a tester found

A model that had not written the rule tested it. Each fix has a test in `tests/launch` or a seed, which failed without it.

| Find | Kind, and what it takes | Cause | New since 0.2.0? | Fix |
|---|---|---|---|---|
| Two copies of one handover both go on (seeds 280 and 447) | Silent fork. Two copies on the new host | The handover named a host | No, any copy could go on before | It names one folder: the home's own path on that host |
| The old folder goes on after a restore elsewhere | Silent fork. An old job script | The restore only read the old log | No | The restore writes its folder into each old log that it can reach |
| A run with its own etcd goes on in its folder and in a copy. Both acked a command 2, and the stale backup succeeded | Silent fork. `cp -a`, with no fault | The members' disks are in the folder, so the copies don't share a log | No | Each folder heeds the other's marks (`log/twins.py`) |
| `tend` gives a spare an empty log | Loss. The gateway ran in a copy, and is lost | `tend` took it for one that had never started | No | It refuses once it has heard that gateway |
| A second restore drops what the first one's folder has acked (seeds 217, 218 and 424 of the reckless operator) | Silent loss. That folder is out of reach | Nothing asked where the old log pointed | No | It names that folder, and needs `--accept-loss` |
| The successor of a live gateway is refused in the copy that the runbook asks for | Refusal of ordinary use | Only a lost gateway's log was handed on | Yes | `replace` hands it on in both cases |
| A copy made by `cp -al` fails at its first start | Refusal | The handover had already written to the same file | Yes | Setting the same home twice succeeds |
| A repeated restore asks for `--accept-loss` | Refusal | The ended log looked like a copy | Yes, by the second fix above | The log records where it ended |

For the first find, I could have dropped the handover to a host altogether. Every replacement with an unshared folder would then need `adopt`. Naming the path keeps the usual case, and two copies can't have one path on one host.

For the third, a gateway in a copy could have written its marks to both folders. That adds a write to each ack, and makes the first folder's records look current. Reading the other folder's marks costs nothing after the start, and can't stop a log that is whole.

**Should `adopt` begin an epoch?** I adopted a copy with 1 of 3 or 4 commands, on real processes. A running solver, a resumed one and an old client each made the gateway refuse commands, and none got a wrong answer. An epoch would accept that evidence in silence, while the newer log may still exist. A restore of the same copy went on, and said what it dropped. So `adopt` is unchanged, and the manual sends an operator with an older copy to the restore.

**Can the remaining guesses go?** I turned each off, and ran the tests near it. Each still guards something.

| Turned off | Tests that failed | What goes wrong |
|---|---|---|
| Tokens' birth times | 1 | A folder that was put back accepts a revoked token |
| Marks' inodes | 2 | A copy's stale records or data pass for whole, with etcd or `--data` |
| The spare's probe | 1 | A serving gateway is handed to a copy of its data |
| The spare's greeting | 1 | `tend` picks a spare that lacks the log |
| The restore's several folders | 3 | What one folder has recorded is dropped unasked |

Only the handover's test of an inode was deleted.

**What held.**

- `python -m faults.week` ran with seeds 1 to 3, with 4, 3 and 1 moves, at 100 queries a second. It replayed 17,647, 13,795 and 12,004 replies, with no violation. The first ran before these fixes, the second had all but the third, fifth and sixth, and the last had all.
- The careless operator passed seeds 170 to 499, before those three fixes too. The reckless one, who also copies a handover at will and keeps a restored run's old home, passes seeds 0 to 559 with every fix.
- `livesteer run` took 41 starts after `rsync`, `cp -a`, `cp -al`, `mv`, `tar` and links, in folders of this release and of f1502234. It forked twice, both times in the folders of f1502234 that the last limit below describes.
- A successor with its own disk and host name, in a mount namespace, went on at the home's path, and was refused at another.

## An old etcd, and a folder of an earlier release

Two forks were left that files could show after all. Each has a test in `tests/launch/test_home.py` that failed without its fix.

**A restore left the old etcd usable.** It now writes the new folder's name in two places (`log/succession.py`).

| Place | What it stops | Why it isn't enough alone |
|---|---|---|
| A key in etcd, which every append compares | Any gateway, even a living one in an unknown copy | A run's own members have usually ended by then |
| A note among the old folder's marks | Gateways, backups and moves in that folder, and in copies that can read it | A copy on another machine can't read it |

A record in the log itself would have parted it from its backup, and the key `closed` belongs to the members, who remove it. An append costs one more comparison in the same transaction, which was not timed.
`adopt` removes both, unless the restored folder is still there. The note also leads a second restore to the first one's folder, whose commands it would have dropped in silence.

**A stale copy from before format 6 passed for the newest if its first path was gone.** Its mark names that path, so the doubt could be seen, and the code had an exception that ignored it. Deleting the exception makes it one rule: a log that isn't where it was last written needs `adopt`.
The price is one `adopt` for an old folder that was honestly moved, as for a new one. Its exports, replays and branches need none. The tests that resume unpacked runs of formats 3 to 5 now adopt them first.

## What no file can show

[A witness outside the folder](witness.md) has since narrowed the first four of these, and the sixth. The fifth is [fixed](bugs/bug-1808-level-copy-lacks-the-homes-records.md).

- An older copy that is put in the home's place looks like the home.
- A home that was out of reach during `adopt` or a restore doesn't know of it.
- Two copies from before the first start may both begin the run, if neither can read the folder that `init` wrote, unless `init` ran on that host.
- `tend` replaces a gateway that it has never heard and that has never used its folder, since the host may have been lost before it started.
- A copy whose log is level may lack the home's newest records and tracks. They stay in the old folder.
- Two copies of a run's own etcd go on if neither folder can read the other.
- After a restore, an old etcd acks only if it was not running then, and its gateway has a copy of the folder that can't read the old one. No byte that the restore could write is within that gateway's reach.
- A log of formats 1 to 5 can't know of a copy in which an earlier release has gone on, since that release wrote nothing back. One that has no mark names no place at all.
