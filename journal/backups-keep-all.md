# A backup keeps all that the one before it held

## The problem

A routine backup [replaced the only copy of a run's records](bugs/bug-783-backup-drops-earlier-records.md). A store loses steps with its disk, and also drops its oldest when it is full.

## Options

They were weighed on paper.

| Option | Verdict |
|---|---|
| Refuse if the old file holds more | Only where the two can't be merged: other commands, another run, or tables that the new file lacks. For records, a full store would make every later backup fail, and commands would go unsaved |
| Keep the old file under another name | No. With a full store, each backup would leave another 10 GB |
| Merge the old file in | Chosen. Steps never change, so the union is sound, and the file grows only by what is new |

A store's word to drop its oldest steps is a note that copies obey. A backup that holds steps already doesn't take it.

Track files are the exception. A solver that saves often makes up to 2 GB of them between backups, and drops them itself. So beyond 512 MiB, those older than all of the run's are let go, with a message.

The lock is held only for the swap. Holding it throughout would let one stopped backup keep out the last one.
