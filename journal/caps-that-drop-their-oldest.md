# Which caps drop their oldest item

Three losses came from caps that dropped something which had been confirmed (bugs 1860, 1861 and 1865). A model then searched the source for bounded deques, slices of the newest items, and removals of a table's first key. The verdicts are from reading.

## Safe

| Cap | Why |
|---|---|
| Timings, weights and windows in `budget/`, `tree/`, `client/` and the gateway's bills | They are estimates |
| Plans, topologies, traced maps, held sheets, verdicts on arrays, marks in the history, and a station's entries | They are caches of what can be worked out or read again |
| Open tallies and relays, strangers' connections, and open turns in the collector | The asker gets an error or asks again, and nodes are asked again for turns |
| Receipts in the tree | The gateway rewinds them from the ranks |
| A rank's outcomes and names | They cover the log's largest backlog, beyond which commands are refused |
| The log's clients and their answers | Answers are read back from the records. A forgotten client is refused, and never taken for a new one |
| The log's actions | The history reads old ones from the records. Those of additions and firings are never dropped |
| The list of checkpoints | The files are the solver's, and `--checkpoint` names any |
| A subscription's waiting updates | An update is not confirmed, and names its step |

## Limits on how much is kept

The manual states these, and a read of what has gone raises or names a gap. A routine backup keeps what they drop.

- Records and interim maps stay within `--store-size`, and a track keeps the maps of its last 1,024 multiples. Refusing new steps instead would stop a long run's monitors for good.
- The gateways keep the final maps of 64 tracks, and four attempts' copies of each.

## Not safe yet

- While no gateway takes them, a node drops its oldest rows beyond 64 MiB or ten minutes, its oldest interim maps beyond 2,048 or 256 MiB for a rank, and final maps beyond 64 tracks. Each loss is named to whoever reads it. Only spilling to a disk would end them, since ranks may not wait.
- A gateway whose disk has failed drops its oldest unwritten turns while an alarm needs the new ones. The status says so.
- A resume from before the newest 16,384 scheduled actions runs the older ones again without comparing their outcomes with the log.
- The log and the ranks keep the origins of only their newest 4,096 and 1,024 attempts.
