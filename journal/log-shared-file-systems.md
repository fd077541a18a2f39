# A SQLite log where locks can't be trusted

## The problem

The log defaults to the run's folder, and on a cluster that is NFS or Lustre. There a lock may be local to each machine
(`nolock`, `localflock`), or not exist. SQLite's write-ahead mode keeps its index in a `-shm` file that all connections
map. A reader that sees no lock believes that it is the first, and truncates that file.

I ran a gateway's log under a stream of commands, and for 3 s read it from a process whose `fcntl` locks were stubbed out. At 61162b4
the writer died of SIGBUS in 6 trials of 6. I saw no acked command lost, though trials with slowed reads had lost one before.

A second fault had the same root. The store checked inodes after each append, and `cp` keeps inodes, so acks went on after a backup
was copied over the live files.

## Options

| Option | Why not |
|---|---|
| Readers with `readonly_shm=1` | Known to lose nothing in those trials. But a reader on another machine still trusts an index that is mapped in the gateway's memory |
| A rollback journal | A reader that sees no lock takes a commit in progress for a crash |
| The log on a node's local disk | The next job gets other nodes, and can't resume |
| An append-only file of our own | Records are already chained and checksummed, so it would be simple. But users replay `log-RUN_ID.sqlite` today, and recovery would be ours to get right |

None of these was built. I chose to make the gateway the only process that opens the files with SQLite.

- `locking_mode = EXCLUSIVE` keeps the index on the heap, so there is no `-shm` file.
- Readers copy the log and then the `-wal` file, and start again if either header changed meanwhile.
- The gateway folds the `-wal` file itself, and truncates it, so that file only grows. After each commit it checks that the file's earlier
  last 8 KiB and the log's header are as it left them. The header holds a count of folds, since an older log can have the same size.
  I first thought of comparing modification times, but users `touch` their files to escape a purge.
- A `-owner` file, read anew around each write, fences a gateway on another machine. Changing it is not enough, since a
  frozen gateway may be past its check. So a takeover also moves the log to a new inode.

Closing a connection folds the `-wal` file, which after an overwrite would write pages into a file that they don't belong to. Python
3.11 can't turn that off, so such a connection is leaked on purpose.

## Results

With the same reader, the writer lived in 6 trials of 6, all 645 reads succeeded, and every acked command was kept.

An append costs more: 3,000 commands one at a time on ext4, three runs of each in turn.

| | Median, ms | p99, ms |
|---|---|---|
| 61162b4 | 0.37, 0.37, 0.36 | 0.67, 0.60, 0.64 |
| Now | 0.50, 0.47, 0.52 | 0.76, 0.79, 0.86 |

I did not separate the checks from the cost of syncing a file that grows. No real NFS or Lustre was at hand, so what rests on NFS's
revalidation at `open` is reasoned, not tested. Another SQLite program that opens the live log for writing, from a machine that
sees no locks, can still damage it; the gateway then notices and stops acking.
