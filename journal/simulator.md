# A simulator for the real code

## The problem

The promises fail in races: a gateway dies between a sync and an ack, a query is retried across a resume. Tests on real
processes meet a few such moments a minute, and can't repeat one. We wanted thousands of faults a minute, and a number that
replays any failure.

## What is real, and what is not

The usual way is to write each role as a pure state machine and simulate those. The roles were already written for asyncio, and
a model of them would have tested the model. So the simulator replaces what is underneath instead.

| Real | Replaced |
|---|---|
| Agent, Station, Gateway, the public port, CommandLog, the asyncio client, the rank library, stock views | The event loop, sockets, every clock, `sleep` |
| Frame files, the mailbox and the doorbell, in a temporary folder | The log's store (memory), the communicator, bulk data (left out) |

- **Each process is an event loop of its own,** and one heap runs them all. A freeze sets a process's events aside. A crash drops
  them, so no `finally` block runs, and closes its descriptors as the kernel would.
- **Ranks are greenlets,** since they are blocking code. The communicator fails the run if two ranks call different collectives.
- **A cut holds bytes; it doesn't drop them.** TCP never leaves a hole in a stream. Loss is a cut, a reset or a loss of power.
- **The toy simulation** has twelve patches that change owner as often as every step. A cell holds the step and a hash of the
  commands so far, in order, so a piece from another step or a swapped pair of commands changes any sum.
- **The safety checks read three records:** what clients were told, which handlers ran, and the log's disk. They ask no role
  what it believes. The liveness checks then require that everything works within 12 s of healing, and that no query is left behind.

A seed chooses the cluster, the step time, the delays, the load and two to nine overlapping faults from a random subset of the
kinds. The garbage collector is off during a run, since closing a dead process's coroutine is an event too.

```
python -m tests.simulator --seeds 10000    # on demand; pytest runs the first 100
python -m tests.simulator --tell 69        # everything that happened in one
```

A seed means the same only at one commit. So each bug has a script in tests/races/, on the same machinery.

## What it found

| Bug | How it showed |
|---|---|
| A query retried after a resume didn't show the client's confirmed command | 38 of 2,000 seeds |
| After a rollback, a ticket got the outcome of another command that had taken its index | 4 of 1,500 seeds |
| A killed launch's request to begin arrived late and fenced off the live attempt, which could then never be steered | 1 of 2,000 seeds |
| Just after an ended run resumed, a lagging gateway refused a command for good because "the run has ended" | 2 of 10,000 seeds |
| With no reduction in the solver, commands that regrid drained at one a ballot | 4 of 1,500 seeds, as a missed deadline |

The fault harness on real processes found the first, and a relative of the second, at the same time. The third needs two launches and a request that is
overtaken, and it had not met that. Reading the code to write the simulator found three more: a reaction declared on some ranks
only split a batch; one silent gateway held up a resume for 30 s; and a two-round view could be called whole although a node had
missed its first round.

Measuring the relay in it also showed that a dead agent could add 12% to a short step; see [relay.md](relay.md).

## Ten thousand seeds

Seeds 0 to 9,999 take about 7 minutes on 8 cores of a busy EPYC machine: 58,000 faults, 366,000 replies and 773,000 acks, in 12.6
hours of virtual time. At commit 1dd0026 two failed, both on the refusal above. At 0d9542d, with that fixed and the relay paced,
none did.

After admission was rewritten, 23 failed at 47425ab, the first being 1484; pytest's 100 seeds had passed. No answer was wrong.
A client with one query was told that it asked more than its share. Greed was measured against the other clients, with a floor
of 4 ms of CPU, so beside an idle client almost any use was greedy. In the five seeds that were traced, it had used 4 to 15 ms,
nothing was queued, and overhead was at most 1.3%. With a floor of 1% of a core, all 10,000 pass, with the checks unchanged.

| Branch | Seeds that reached it |
|---|---|
| A query retried; a partial reply | 6,691; 4,903 |
| A relay; an agent changing station | 4,582; 4,303 |
| A command in doubt; a resend of one already logged | 3,733; 1,939 |
| A resume from a checkpoint; a new attempt after a clean close | 3,373; 1,920 |
| A frame lost; one found overwritten after it was read | 2,874; 1,474 |
| A log found to be rolled back; a fork seen in the ballot | 605; 330 |

## What went wrong on the way

- Two "stuck" seeds were the simulator's fault: a reset that hit a connection still being opened never told the caller.
- The fork branch of the ballot was reached by none of the first 3,700 seeds. The relay spreads an entry within two steps, so
  the ranks must be held while one node is staged, cut off and the log rolled back. That sequence is now one of the faults.
- The mark for a change of station was at one point reached by every seed, because agents that start before their station try
  another. It now counts only a move from one parent to another.
- I expected that after a fork neither command would apply. The ranks drop both, and the relay may then spread one of them to
  all. They never differ, and the gateway refuses commands from then on.

## Can it fail?

`tests/simulator/test_seeds.py` plants bugs, one at a time, and requires that the batch catches each with a fitting check. The station's
is caught by one seed in twenty, and at last by none of the batch's hundred, so `tests/races/test_feed.py` scripts it.
When they were first planted:

| Planted bug | First seed to catch it | Check |
|---|---|---|
| Ranks apply what they hold, not the frontier | 0 | collectives differ |
| An overwritten frame isn't noticed | 2 | wrong answer |
| A gap isn't named | 2 | wrong answer |
| The log takes any sequence number | 2 | command repeated |
| A rank waits for its agent | 2 | waiting |
| The ballot has no hash | 4 | checkpoints differ |
| A station forgets to ask a new gateway for entries | 19 | stuck |
| A client doesn't resend | 26 | stuck |

## What it can't see

Nothing interrupts a callback, so it doesn't test torn reads or memory ordering: a frame is overwritten only between two of the
agent's turns. It leaves out SQLite, etcd, TLS, HTTP, bulk data and full socket buffers. CPU time is a fixed tick, so it says
nothing of real overhead. After a rollback it checks that the ranks agree and that no client is misled, but not that commands
the disk lost come back; random trials never combine a rollback with a resume.
