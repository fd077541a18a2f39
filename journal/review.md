# A newcomer's review

A model that had written none of the code had about a quarter of an hour. It read the public port, the gateway's shell
and commands, the log's stores, the client's pipeline, the bulk service and the fault checks. It saw the rest only
through tools. The soak is not part of this.

## Structure

No function reaches 70 lines. `vulture` lists about 45 names in `src`; all but one are callbacks, views named by import
path, or public. A search for repeated runs of lines found 12 pairs, 11 of them alike only in shape. Left as they are:

- `bulk` is a feature and not a layer, so it imports `front` and `agent`, which import it back. The import contract puts
  all roles in one layer and can't see that. `bulk/tar.py`, `service.py` and `holds.py` would have to move to their roles.
- `gateway/desk.py` takes two constants from `station`, and `front` takes its argument parsing from `client`.
- Syncing a path is written in `log/sqlite.py`, `launch/folder.py` and Saltmarsh, and tokens and bulk import the first.
  The check of a timeout's range, and of the right to steer, are each in both `gateway` and `bulk`.
- `moves` in `client/gateways.py` is counted and never read.

## What the code assumes of others

| Assumption | Checked against | Result |
|---|---|---|
| etcd's transactions and reads are durable and strictly serializable; a watch may be late or silent | etcd's API guarantees | Holds. Watches are only hints |
| A record of 1 MiB fits in a request, and a quota of 8 GiB is allowed | etcd's system limits | Holds: 1.5 MiB, and 8 GiB is the suggested most |
| WAL with `synchronous = FULL` syncs each commit | Other projects' accounts of SQLite's manual | Holds |
| A second process may open the live log | The same: WAL needs all users on one machine | **Wrong for the Slurm example,** whose log is on the shared file system |
| Files in `/dev/shm` last until we remove them | PostgreSQL's manual, on systemd's `RemoveIPC` | **Wrong:** by default they go at the user's last logout |
| A minimum is the same on all ranks | Reading the code; MPICH's manual page is silent on NaN | The voter replaces NaN, and collectives use a duplicate communicator |

**The export.** It opened the log as a writer, and on closing switched the journal off. A machine that can't see the
gateway's locks would then fold the live `-wal` file into the log and remove it. On a copy of a live log's files, it did.
It now opens the log read-only. Copying the files first would also avoid SQLite's shared index, but a copy is sound only
if the journal doesn't restart meanwhile, which a large log under load can't promise. So the docs say to export a live
log on the gateway's machine. Nothing was run on a real network file system, and the example's log is still on one.

**The logout.** With a node's folder removed under a live run, queries and commands went on working, since the files stay
mapped. But each of the agent's ticks ended in a traceback before it looked for a stall. It now warns once and carries
on. A restarted agent still can't find those ranks; replies then name the node as missing.

etcd's rules for learners and forced restarts were not checked.

## Fuzzing

`tests/front/fuzz` builds requests from the run's own catalogue, with edge values in each parameter, and damages sound ones.
It takes 10 s. With `FUZZ_EXAMPLES=2000` (1,500 for commands), about 29,000 requests went over the native link, HTTP,
WebSocket and the bulk protocol. No process ended, no traceback was printed, no error came from an unforeseen exception,
and only acked commands reached the log. Another 41 were written by hand: 3 MB names, 100,000 nested lists, unhashable
keys, and empty arrays with huge shapes. The one flaw was that a native message which did not decode got a silent close.
Not fuzzed: the links inside the cluster, which need the run's secret, and TLS. The fuzzer is not guided by coverage.

Five kinds of users' file (`connection.json`, `cluster.json`, a host list, GeoJSON and a token) were saved again in 109
ways, such as with a BOM or CRLF. Of those, 77 read the same and 28 were refused with the cause. The other four changed a
node's name, which is taken as typed.

## Three allowances in the fault checks

| Allowance | Was the old check wrong? | Was the new one as strict? | Now |
|---|---|---|---|
| An empty maximum or layout skips the witness check | Yes: a box smaller than a cell may hold no centre | No. It excused a box of any size, and some replies have no replay to catch that | Only a box with no whole cell is excused |
| A run that ends before its saved steps may leave commands unapplied | Yes: they can't apply before the replay, and are reported | Nearly. It also excused a first attempt, which has nothing to catch up with | Only a resumed run is excused |
| Two commands of a refused burst may end in doubt | Yes: doubt is the honest answer if the client is held up while one is out | No. It allowed that with no hold-up, and never asked what became of them | None without a pause of 30 ms, and each must settle as refused |

With no long pause, 30 bursts left nothing in doubt. With the first two narrowed, `python -m faults storm resumes
resumes-lone resumes-stormy end-and-resume --seed 700` made 243 faults, with no violation in 62,600 replayed replies.

## Three more fixes

- A native message that does not decode, or is too large, now gets a `Failure` with the cause before the link closes.
- Delaying one answer in that burst put 256 commands in doubt, although every copy of 255 had been turned away: only the
  oldest could be refused by the client. The others are now refused too, and their numbers filled with voids. One remains.
- `cluster.json` accepted a budget of 5, a heartbeat of 0, and an address with no port. Each is now refused by name.
