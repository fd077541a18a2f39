# A model's testing of recovery

A model that had written none of recovery tried it on real processes, following the manual. It also read the source to choose its trials, which is how it came to most of the faults.

## Method

The drills are in `experiments/drills`. Hosts are network namespaces on three cores of one machine. The solver has two MPI ranks, and its state is the list of the commands that it has applied.
Three clients send numbered commands throughout, one of them with 2.4 MB arrays, and a fourth queries. At the end, the solver's list must hold each acked command once, in its client's order and at its ticket's step, and no refused one.
Each reply must agree with its own step and index, and those of the last attempt with the list.

| Drill | What happens | Acked | Replies | Served again after |
|---|---|---|---|---|
| `two_at_once` | A gateway and a node are lost together, then both nodes | 531 | 96 | 9.5 and 9.6 s |
| `spare_dies` | Two spares are lost as they take over, then a member with no spare left | 1,272 | 506 | |
| `lone_gateway` | The first node is cut off and returns, and the first spare is lost | 656 | 270 | 10.4 s |
| `lone_data` | A lone gateway's `--data` is left behind, and copied later | 120 | 183 | Queries throughout the wait; `status` exits with 3 |
| `by_hand` | `replace` of three gateways with their members and a station, with `--data` and copied folders. The old hosts return | 1,535 | 1,027 | |
| `moves` | One disk of three is lost; then etcd to SQLite to etcd | 284 | 305 | |
| `crash_and_move` | Every host is lost, twice. Each restore starts from step 0, so it needs every array | 140 | 105 | |
| `old_backup` | A live backup that lacks 158 of the checkpoint's commands | 287 | 354 | Old clients are refused, and a new one is served |
| `local` | `run --restarts`: three deaths, one with no checkpoint, two with a role's | 575 | 299 | Under 3 s |
| `wrong_backup` | Fault 2 below | 428 | 230 | |
| `tend_is_cut_off` | Fault 5 | 101 | 54 | 1 s after the link returns |
| `two_members` | Fault 6 | 507 | 878 | |
| `empty_spare`, `failing_spare` | Fault 7 | 155, 354 | 134, 193 | 10.2 s, 65.8 s |

Each passed once, the last five after their fixes. Also tried, with no clients:

- Stored runs of formats 1, 2 and 3 were backed up, restored onto both stores and resumed. Formats 1 and 2 reached their recorded states. Format 3 differed in one sum, 247 for 246, as a plain resume does: that is [bug 386](bugs/bug-386-old-closings-effects-in-a-replay.md).
- Half a backup, an empty file, text, another database and another run's backup were refused.
- SIGTERM at seven moments from 0 to 2.5 s after a death ended `run` within 2 s, with nothing left running. One death too many gave 1.

## Faults, all fixed but part of the last

| | What went wrong | Cause and fix |
|---|---|---|
| 1 | A client's first command could be logged again after a restore, though a newer checkpoint held it. Shown on the log alone | A name taken while the log was empty had the birth 0, which stands for any epoch. A birth is now at least 1 |
| 2 | After going on from an old backup, restoring a newer one dropped the commands between in silence. Shown on the log alone | Losses were judged by index, and the two logs had given the same indices out. The log now lists the epochs that it has gone back behind |
| 3 | A backup that lacked 100 bytes, or had a flipped bit, was restored | Arrays were not checked. Of 1,336 single flips, 815 are now refused and 521 change no record or array |
| 4 | With copied folders, `backup` of a restored run wrote the file that it had been restored from, warned, and exited with 0 | No marks in this folder was taken for no use. It now fails, and names that file |
| 5 | With its own host cut off for 12 s, `tend` ended the simulation and exited | Every node seemed silent. While no spare answers, haste gains nothing, so silence now takes 60 s |
| 6 | With two members cut off, the one whose return restored the quorum was replaced too | The list of lost hosts was from before the wait. `tend` now looks again |
| 7 | A spare whose process had died, on a live host, was chosen and kept. The run had no gateway for the 100 s that it was watched | A waiting spare now holds its first port, and is preferred. One whose gateway or station never answers is lost after 60 s |
| 8 | Under Slurm, a killed rank ended the job with restarts left. Another model saw this in `faults.slurm` | `srun` ends the survivors with SIGTERM, and exits with their 143. In a job, that now counts as a death unless `tend` is signalled too. The price is that SIGTERM to the ranks alone, if they don't handle it, is restarted. Without `--kill-on-bad-exit`, bug 560 would waste whole jobs |
| 9 | A death before the first step went unnoticed | [Bug 560](bugs/bug-560-tend-misses-a-death-before-attach.md) |

## Two suspicions, shown later

| Drill | What went wrong | Rule |
|---|---|---|
| `put_back` | The first `cluster.json` was put back after a restored run had acked a command, and restored again. That dropped the command with no word. Both restores had epoch 1, so its client was not refused, but told for ever to send command 1 first | An epoch's name is drawn at random, from those that neither the log nor the folder has had, and a log honours only the names that it has been through. A count kept in the folder would repeat if the folder went back too; a name then repeats once in 131,071. Each restore keeps a copy of its `cluster.json`, so `init` names what any later log had acked, and how to reach it |
| `failing_node` | The next attempt ran on a spare with no agent. All 2,551 queries of the 100 s that were watched lacked that node | `tend` starts nothing again until a gateway hears every node's agent. Stations now time agents that have no ranks, which shows that |

## Can `unlogged` apply a command twice?

It promises that no copy under the old name is in the run or ever will be. Faults 1 and 2 each broke that: a copy with the birth 0 was never turned away, and a later restore could bring the first copy back while the renamed one was on its way.
No way to reorder commands was found, since a client renames only for its oldest, and takes the rest along.

## Not tried

- These drills under Slurm, five members, an existing etcd, HTTP clients and the console, clients with many commands in flight, and SIGTERM to `tend` between attempts.
