# Kept maps, and runs that have ended

## The problem

A flood report needs the peak depth by district and by building, as of a time that two runs share. A track was no field, so `max`, `area`, `probe` and `totals` all refused it.
It could be read only as of now, so two runs were compared by polling until their clocks nearly met. Once the run had ended, every read said that nothing was listening.

## Where a map's views are worked out

| Option | For | Against |
|---|---|---|
| The ranks treat a track as a field | No new code for views | It costs the budget, can't serve an earlier step, and ends with the run |
| The gateway, with the C kernels | The logic is written once | Forty users' totals share the process that routes queries, and an ended run has no gateway |
| The client, with the C kernels | The same | The light client has no compiled code |
| **The client, with NumPy for the cells alone** | It needs nothing running | The reading of cells is written a second time |

The map is declared as a mesh of one level. So the views' own code checks arguments, places regions, parses expressions and words the result. What is new is one function of 15 lines that tallies cells, and one that samples them.
A seeded test holds every view against the C kernels on the same cells. It found one difference, which we kept: a mesh's `area()` reads no field and so counts masked cells, but a map's leaves out missing samples.
HTTP has no client to do the work, so there the gateway runs the same class in the thread that traces contours, one map a user at a time.

## How a map as of an earlier step is stored

| Option | Why not |
|---|---|
| A gateway asks for a snapshot when it sees the multiple | It is a step or more late, and its outage loses the map |
| The map rides in a record's turn | A reply of a record is limited to 16 MiB, and a track may take 256 MB. The budget also thins records |
| **Ranks leave a snapshot, which travels as a forgotten track's final map does** | |

That path already had what was needed: shares wait in shared memory, agents offer them, a gateway stores them on a majority and acks, and a node that a resume has left out still hands them over.

- **No collective.** A record by time has the ranks compare clocks at every step. A track has each rank decide from its own, with the records' allowance for rounding. If ranks disagree, their shares are of different steps, never make a whole, and the map is reported as lost.
- **A lost map must not pass for the one before.** Each account names the multiple that had been reached before its step. So the next stored map, or the run's present step, shows whether one is lacking in between. Whether a map is of this past is the same test as for any stored result, `Coverage.of`.
- **Names are reused.** Gateways trade the names of all their notes every second, and a dropped note keeps its name. So a map's name has its multiple modulo 1,024, and a newer one replaces it with no tombstone. That lost maps, and [bug 1959](bugs/bug-1959-a-tracks-oldest-maps-are-written-over.md) replaced it.
- **A paused step counts.** Tracks take a step only when it is published, but a what-if stands *at* the time that is asked about. Its snapshot at rest has the same field in its account, so it is chosen by the same rule.

A wrong guess: we took the gateways' note of the furthest step for the end of a killed run. It is written every 5 s. A test that killed three gateways at once got an old map with no `Incomplete`.
Now a run whose end no gateway saw may have reached any step.

## Reading an ended run

`livesteer.open` puts a gateway's own readers together with no node and no task, and the client's own calls ask those. So lineages, gaps and old formats are read by the code that always read them.

| For a log on the run's own etcd members | Against |
|---|---|
| Start etcd on a copy of each disk, as `backup` does | It starts processes, and needs etcd on the reader's machine |
| Keep a SQLite copy of the log in each gateway | A second write of every record, and nothing for runs that are already stored |
| **Read etcd's database and write-ahead log directly** | It depends on their formats, which the members' restarts already do |

It needs no model of etcd's transactions. Records are hash-chained, so it collects every record that was ever offered and takes the longest chain. Only the last record can be a race's loser, and the marks settle that for every acked command.
The gateways' stores are opened as they are if one has all that the others have, and merged into a temporary file otherwise.

## What it costs

The demo had four ranks, steps of 100 ms and the default budget, with one track of 500 by 500 and one record of two gauges. Each row is one run on eight quiet cores, and the shares are the status's own.

| `keep_every` | Monitors, % of a step | Agents, % | A `max` query's p99 |
|---|---|---|---|
| None | 1.2 | 0.07 | 6 ms |
| 10, with three gateways | 1.6 | 0.12 | 9 ms |
| 1 | 4.4, and the newer record was thinned | 0.35 | 412 ms |

So a map costs a rank about 3.4 ms, or 0.05 µs for each of its samples. Our first guess of 0.02 let the last case in, so the gateway's estimate now has the measured figure.

| Call | ms |
|---|---|
| `kept(at_step=)`, among 20 and among 1,024 stored maps | 25 to 36, and 38 to 45 |
| `area(where=)` | 12 |
| A probe of 30,000 points, which took up to 13 s of the live mesh | 150 |
| Totals of 2,000 polygons | 1,600 to 1,800 |
| `livesteer.open`, with SQLite, and with three etcd members and 419 commands | 170 to 860, and 880 |
