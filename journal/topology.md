# The topology is data: replacing a host while the run goes on

## The problem

Every process read its addresses once. A model that operated a long run found that a lost gateway could be replaced only under its old name, that a moved
lone gateway needed every station restarted and was never found by its clients, and that the first node of a run with one station took all steering with it.

## Slots, not members

| Option | Verdict |
|---|---|
| Add and remove gateways live | Not built. Their number is in each node's board, in every batch and in each gateway's share of the budget, and all ranks would have to change it at one step |
| A fixed number of slots, whose addresses change | Chosen. Nothing below a link knows of a move. The number changes only between attempts, by a backup |
| Read `cluster.json` again everywhere | Not alone. The folder may be a copy, a thousand agents would poll one file, and two operators could overwrite each other |

A topology has a version, and the log keeps the first that is offered for each. It flows down the tree's links, to ranks through their node's folder, and to Python
clients after login. Each `init` draws a new layout id, which overrules the log, so a restore needs to know nothing of this.

## Who can't be told

- **A lone gateway can't log its own loss.** `replace` writes the folder and calls the stations, and the successor logs it. That skips a version, since a gateway that is only cut off may still log an earlier request.
- **Its clients know nobody else.** So they are told the first four spares beforehand, and read their connection file again while nobody answers. That also carries them from job to job.
  A client follows only addresses that it was given, or one behind a tunnel would dial hosts of another network.
- **Agents of a lone station** ask the gateways. By default there is now a standby station instead. It has no cell, so it adds no answers for a gateway to merge, and scripts that start one station still work.

## What failed

| Found by | What | Cure |
|---|---|---|
| The simulator | Agents asked the gateways only after their dial had timed out, and were back in 2.1 s | They ask while they dial |
| The simulator | A station took a spare's first port, where clients were looking for a gateway | Only a gateway gets that port |
| The soak | A lone gateway was cut off from all but the file system, and kept the log's lock for ever | Gateways and members read the folder twice a second, and end when replaced |
| The runbook's test | A live member and its successor shared one data folder | The folder's name has the version at which its member joined |
| The soak | 34 commands that were on their way during a move stayed in doubt for good | See below |

A restored log refused every old name, since a newer checkpoint may hold a command that the backup lacks. I first wanted to prove from the folder that a backup was complete, but a folder can be
restored too. The log can prove something better: once the run has resumed with no gap, what the log lacks is not in the run. It then answers `unlogged`, bars any later gap, and the client sends the command under a new name.

## The soak

`python -m faults.week` ran on three cores of a busy machine, with every role, etcd and the clients on them. It had two MPI ranks on two nodes, 100 ms steps and the default budget.
The same 42 clients sent 400 queries and about 6 commands a second through all 15 jobs.

The first of three soaks had the 34 violations above. The same seed and a new one then had none, in 20 attempts each, with 89,783 and 84,430 replies replayed. In seconds:

| Fault | Longest query | Longest wait until a command had applied |
|---|---|---|
| A station's host is lost | 0.77, 0.78, 0.79 | 0.77, 0.79, 0.81 |
| A gateway's host is lost, with the log's leader | 0.52, 0.43, 0.28 | 0.72, 1.12, 0.50 |
| A gateway's host is cut off | 0.87, 0.62, 0.61 | 1.20, 0.81, 0.45 |
| A live gateway and member are replaced | 0.12, 0.11, 0.07 | 0.37, 0.30, 0.18 |
| A live lone gateway is replaced | 1.77, 1.34, 1.11 | 1.24, 1.08, 0.89 |

| Fault | Until the next step, with the solver's start |
|---|---|
| A rank is killed | 4.5, 4.6, 3.9 |
| A node is lost; cut off | 12.2, 10.0, 10.2; 13.2, 10.7, 11.0 |
| The first node, with the lone gateway and the station, is lost; cut off | 11.3, 9.2, 9.0; 11.7, 10.1, 10.4 |

After the first soak, `tend` stopped waiting 2 s for news of other nodes once it had already waited 5 s for one.
About a quarter of all queries failed, since the load goes on while the run is down, and 2 to 3% were refused as overloaded. The soak doesn't measure added step time.

### With records, a track and alarms

Seed 258264, at f62c1e4e, kept two records at every step, a track and three alarms through the same troubles and 14 moves. After each of the 15 jobs, no step was lacking, lost, changed or counted twice: 1,233 in all. Two alarms fired, each once and at the right step.
All 99,391 whole replies equalled a replay. The checker flagged the two firings as entries that no client had sent. That was its own mistake, and the mended check passes on the same record.

The host was busier. Service was back within 0.92 s of losing a station or one of three gateways, though four replies were stale just after the station's loss. Replacing a live lone gateway took 2.7 s, which misses the 2 s.
The next step came 7.4 s after a rank was killed, and 10.1 to 15.5 s after a node was lost or cut off, with the solver's start.

### Handing a live gateway over

In a replacement that took 3.7 s, 2.3 s passed between the old gateway's end and its successor's first words. That was Python loading, which began only after `replace` had ended the old one.
`livesteer spare --replace OLD_HOST` loads the roles first, and then moves the slots. Letting the old gateway serve on until its successor calls would need a stored state for a move that is half made.

Seed 444152, at 906df7fe, tried both ways on three cores of a host with a load of 35, and then made its 14 moves. There was no violation in 20 attempts and 112,550 replayed replies.

| Seconds | Longest query | Until a command had applied |
|---|---|---|
| A lone gateway: `replace`, and then its roles | 159 timed out at 4 | 4.89 |
| A lone gateway: `spare --replace` | 1.11 | 0.75 |
| One of three gateways is lost, cut off, replaced or handed over | 0.36 to 1.07 | 0.69 to 0.96 |
| A station is lost | 0.67, and three replies were stale | 0.79 |

The next step came 8.3 s after a rank was killed, and 11.5 to 16.2 s after a node was lost or cut off, with the solver's start.

## Left

A frozen lone gateway kept its successor out, until [bug 801](bugs/bug-801-frozen-gateway-keeps-the-lock.md) was fixed. Browsers and HTTP clients don't follow a move.
With copied folders, a replaced member is shut out but doesn't end unless its host's gateway hears of the move. Nothing was tried on separate machines.
