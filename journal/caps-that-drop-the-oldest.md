# Every cap that drops its oldest item

No bound may evict what was confirmed. A model searched the Python source for bounded queues, pops from the front, slices from the end and the word "oldest", and the console's scripts for shifts. Each judgement below is from reading, unless it links to a bug with a test. The C code was not searched.

## Those that could drop something confirmed

| Cap | Now |
|---|---|
| An agent's answers for records; a full store's unwritten rows | [They wait on disk, and are recalled](bugs/bug-1950-long-outage-loses-rows.md) |
| A rank's interim maps; a node's 64 final maps | [They wait on disk](bugs/bug-1951-nodes-evict-maps.md) |
| The store's 64 tracks and four attempts | [Final maps stay](bugs/bug-1952-store-evicts-final-maps.md) |
| The ring of actions' receipts | [Rank 0 sends what is overwritten, or leaves it on disk](bugs/bug-1954-run-ends-while-its-gateway-is-down.md) |
| The origins of 4,096 attempts | [All stay](bugs/bug-1956-log-forgets-where-attempts-began.md) |
| Checkpoints' shares of tracks | [Those of a listed checkpoint stay](bugs/bug-756-resume-loses-a-tracks-steps.md). An unlisted one's can still go |
| A track's 1,024 maps | [Open](bugs/bug-1959-a-tracks-oldest-maps-are-written-over.md) |
| `--store-size` | It still drops the oldest rows and interim maps. The operator chooses it, alarms see each row first, readers are told, and routine backups keep them. Refusing instead would lose the newest results of a run that can't wait |
| The sweep of other runs' shared memory | It can still remove the last snapshots of a run that ended unheard. Sparing those would fill a cluster's nodes for good. A checkpoint after `close()` has the tracks |

## Those that are safe

| Cap | Why |
|---|---|
| The ring of entries' receipts, and the same number of outcomes in a checkpoint | Gateways refuse commands while that many are unsaved |
| Sums of receipts in stations and gateways; a gateway's open turns; a station's open collections | What is lacking is asked for again |
| A rank's outbox | It never overwrites. With no agent it leaves new answers out, and the record names the gap |
| The log's 16,384 actions in memory | Older ones are read from the records. Those of additions and firings always stay |
| The log's 16,384 clients, and each one's receipts | A repeat from behind them is never run again |
| The log's 1,024 listed checkpoints | The files and the log's records stay. A branch that ends before them starts from the beginning |
| The names of commands that a restored backup lacks | The commands themselves are lost already, and the restore says so |
| The last 16 nonces of attempts | Only the job that is starting repeats its own |
| The ranks' 1,024 origins, and their 64 forgotten monitors | The log has both. A track that leaves the list leaves its final map first |
| etcd's loose records | They are packed in the transaction that deletes them |
| Entries in a station's feed and an agent's mailbox; the log's cached pages | They are copies of the log |
| Plans, expressions, meshes' topology, views of fields, tracks between two replies | They are caches, or the client is told to read again |
| Frames and their summaries | A query of a step that has gone is asked again or refused |
| A subscription's 16 waiting updates | A subscription promises the newest step, and not each one |
| Timings, bills and lags | They are estimates |
| Unused sign-in links, unproved connections, and gateways' 64 former addresses | They hold no result. The user signs in or connects again |

The writes and schedules that conflicts are tested against have caps too. They belong to [conflicts](conflicts.md), and were not judged here.
