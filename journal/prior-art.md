# Earlier steering systems, and consistent cuts

## The problem

A reply must come from one step, and a command must land on one step, while the ranks never wait for anything outside
the simulation. Each earlier design that we know gives up one of the three.

## Steering systems

| System | How it gets one step | What it costs | What we took |
|---|---|---|---|
| CUMULVS | A library inside the tasks, called once a loop, serves each viewer a time-coherent view, and keeps parameters coherent between viewers | The tasks themselves attach viewers and send their data, and the program declares its decomposition | Many viewers that come and go; a few lines of instrumentation |
| The in-band pattern of libsim and Catalyst Live | Rank 0 polls at a boundary and broadcasts; all ranks evaluate there | A query waits for the next boundary, and its work is step time. A stuck step answers nothing | Commands applied collectively, at a boundary |
| ADIOS2 SST | Writers publish steps, and a reader pulls from one | Queries need a reader that fetches the data, and there is no way back for commands | Reading a finished step while the next one runs |

For CUMULVS we read only its own summaries (netlib.org/cumulvs and csm.ornl.gov/cs/cumulvs2.html), not its protocol.
The other two we built as peers and measured: see `bench-peers.md`. We found no mention of a durable command log in any
of them, which is what lets a steered run be resumed or replayed here.

## Consistent cuts

- **Marker snapshots** (Chandy and Lamport; Flink's aligned barriers) find a consistent cut in a system that has no
  common step, by sending markers along every channel. Aligning them blocks channels, and Flink's notes on loops
  (FLIP-16) show how awkward cycles are. A bulk-synchronous solver has a cut for free: the boundary, when no patch is in
  flight. So we need no markers, only a name for the boundary and a way to keep its data a little longer.
- **Multi-version reads** are the nearest thing to our frames: readers take an old version and never lock the writer.
  We keep two versions and let the writer win. A reader that is overtaken finds out from a generation counter and
  starts again.
- **Naming a step ahead** ("apply at step 1,000") is the obvious way to land a command. A rank that hears late must
  then wait or miss it, and no margin is safe against a frozen agent.
- **Two-phase commit** through the agents would land it safely, but a prepared rank can't pass the step until the
  coordinator speaks.

## What we chose

The ranks already reduce their timestep every step. A minimum over "the last entry that I hold" in that reduction is an
agreement among exactly the processes that have to agree, costs no further message, and needs nobody outside to be
alive. Durability and order are left to an ordinary replicated log, which the ranks never talk to while they step.
