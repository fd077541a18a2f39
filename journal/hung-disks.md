# Disks that hang, fill or turn slow

## A hung data folder

While the data folder hung for 25 s, no query was answered for 22 s. One listing of files on the gateway's event loop did that.
Moving that line to a thread cures the script, but reading the code found more of its kind:

| On the loop | Now |
|---|---|
| Listing, touching and removing large arrays; the probe of a lone gateway's successor; the console's files | On threads |
| Whether the store of records exists, at each listing | Asked once, at the start |
| Checking and reading an array while a command is checked, which can't await | On a thread. The loop waits 0.25 s at most, and not again until that call has returned. The client gets `Unavailable`, and sends again |
| **Every line that a role logs**, since its output is often a file in the run's folder | On a thread, with a backlog. A role that is killed may lose its last line |

The test attaches strace to each role's main thread, uses the features, and fails on any call that names the run's folder or the role's output.
Python's audit hooks would have needed no tool, but they see neither `stat` nor what NumPy and SQLite do in C.
Imports on first use remain, since preloading them would slow each restart.

## Naming it

Timing the oldest job of each disk thread would name long sound jobs too, such as a checksum of a week's log. It would also miss a folder that nobody is writing to.
So the log times only its appends, and a probe asks for the folder's free space once a second. Either is named after 3 s.

A full disk kills etcd, so its alarm for the quota never fires. The keeper already answers on etcd's port while it waits, and gateways already quote that answer.
It now says that the disk is full. With all three disks filled under 40 commands a second, the status said so after 8.2 s, in one run.

## A leader whose syncs take 300 ms

The leader was already moved, but only after two readings that were 2 s apart. Meanwhile each resend waited for three of its syncs, and the gateways raced each other.
`python -m experiments.log_disk_turns_slow` slows the leader for 6 s under 4 commands a second. The machine was busy with other tests. Each figure is the slowest of 24 acks.

| Change, added in turn | Slowest ack of each trial, ms |
|---|---|
| None | 6,164; 5,355; 3,128; 3,121; 4,233 |
| A late answer starts probes every 50 ms, and resends no longer wait for a leader that can be moved | 1,018; 319; 1,052; 331; 1,186 |
| One very slow reading is enough, if a fresh reading of the target is three times better | 336; 681; 1,029; 572; 976; 964 |

At most eight acks of a trial were slow, and the rest took about 15 ms. What remains is the sync that shows the fault, and the one or two that the old leader needs in order to hand over.
The price is an election after one long stall of the leader's disk alone. A slow follower costs little, before or after: 35, 94 and 38 ms.

**Not mended:** when all three disks turn slow at once, the first acks still wait up to 7 s, as before. Probably the commands that were queued before the gateways began to forward keep losing their races.
