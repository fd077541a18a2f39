# Records and alarms

**Problem.** A model playing a flood researcher could not get a hydrograph: a gauge kept 42 model seconds. Its alarm worked only while its client lived,
and at 5 ms steps was up to 247 steps late. Both need exact steps with no client, and a past that outlives any steering process.

Figures are single runs on three cores of a busy 32-core machine.

## How answers outlive an outage

| Option | Verdict |
|---|---|
| A gateway places a standing query, as for a subscription | It lapses when that gateway dies, so an alarm would miss its step. Not built |
| Ranks decide an alarm in a collective | A reduction at every step, and each view would need its own. Not built |
| Gateways ack, and agents drop what is acked | A message to each node at each step, and a gateway that is down holds everything anyway. Not built |
| **Agents keep the last 10 minutes or 64 MiB, and a gateway recalls what it lacks** | No message while all is well. It costs each node that memory |

The ranks number the boundaries at which anything is due. That one dense number serves three ends: finding what to recall, saying what a disk holds, and knowing
when an alarm may pass a gap. A turn is given up only when a node says that it can't supply it. With a timeout, a slow recall would have made an alarm fire at a later step.

With all three gateways down for 30 s at 25 ms steps, the series had no gap. The alarm named its exact step, and its action applied 1.0 s after they were released.
In calm it applied one step after the alarm's. An agent that was killed and restarted left no gap either, since outboxes hold 64 turns. One held down for 5 s left 130 steps out.

## The store

`python experiments/past/layouts.py`:

| Layout | Reading 864,000 values of one gauge | A step of 1,000 records, synced | Bytes written for that |
|---|---|---|---|
| A row for each value | 1,132 ms | 40 ms | 13 MB |
| **A row for each turn, later sealed into a row for each record** | 24 ms | 4.9 ms | 0.33 MB |

That is a day of 100 ms steps, and takes 36 bytes a value. Through the Python client it took 91 to 180 ms. Sending the arrays without copying them made that 43 to 48 ms once warm, and 109 and 73 ms
for a new gateway's first two reads. A tenth of it takes 7 ms, or 20 ms as JSON over HTTP.

Records don't go in the log: etcd would take a quorum write for each step, and can't drop the oldest. Since a turn never changes, gateways need no leader. A read pulls from a majority,
and pushes to one before it answers, so nothing waits for a sync unless somebody reads.

A gateway with an emptied disk counts towards that majority at once. If the only other holder is down just then, a shown value reads as a gap until that one is back.
Refusing instead would also have refused a gateway that was merely down when the first record began.

## What it costs

By the run's own count, in points of step time, with two ranks at 100 ms steps and no other load:

| | Ranks | Agents | Gateway, % of a core |
|---|---|---|---|
| Nothing | 0 | 0.23 | 0.75 |
| One probe of 1,000 points, every tenth step | 0.14 | 0.69 | 1.2 |
| 1,000 records of one point, every tenth step | 0.43 | 0.95 | 2.8 |
| An alarm on a region's maximum | 0.27 | 0.89 | 2.1 |

Part of the agents' rise is frames, which any command turns on for a minute. Beside the standard load, with the gateway and the load on the ranks' cores, both forms of the gauges left no gap and all queries
were served. Status gave 1.9 and 2.1%. The instrument's intervals were ± 2.5 and ± 5.2, so it showed nothing.
A rehearsal of a stage with the five tracks too, all on the same three cores, missed no step and read 10.9 ± 2.8% added, where status gave 3.5. The gateway and the load
took the ranks' cores there, and that share was not measured apart. Desk has not been run.

A list of points is a line to the kernel, with a segment for each point, so it took one line of C. Each separate record costs every rank an empty answer of 25 bytes.
Joining 32 children's takes 2.7 ms, at an agent, a station and a gateway alike, so a thousand nodes should cost no process more than that. That is arithmetic, and was not run.

In the demo, with 5 ms steps and four ranks on three cores, a record of every step cost the agents 5.2 points. Waking them only every 60 ms made that 1.3.
A rank still takes 75 to 100 µs a turn, spread over a dozen cold calls. With two ranks on a core that is over the orders' half of the budget, and steps were left out after 20 s.

## Wrong guesses

- I had ranks plan each view from the logged arguments, so that the log would hold no kernel's bytes. Planning a polygon or an integral loads Shapely and PROJ, inside `publish`.
  The order now brings its question too, marked with the declaration and the protocol, and a rank plans only if that no longer fits.
- A plan guesses 2 ms for any scan, which refused an alarm on a mesh of 48 cells. A view that seems dear is now timed first, as a query.
- A resume began before a restarted gateway had recalled the dead attempt's turns, and the nodes then forgot them: 209 steps in the test. It now waits.
- A read that began inside a run of failed steps gave the gap a start that was too early. The test against a plain model found it.

`tests/past/test_seeds.py` passed 120 seeds of random faults. It checks every value, each gap, that nothing shown is lost, and that the action runs once.
