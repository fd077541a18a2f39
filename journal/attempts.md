# One live attempt, and acks as evidence

## The problem

Several wrong results had one cause: nothing said which job, or which log, a process was dealing with.

- A node's mailbox served whoever read it. A job that had been fenced off in the log went on applying commands at its own steps.
- A second `attach` in one MPI job began attempt 2 and hid attempt 1, which still took the commands.
- A ticket that proved a rollback stopped only its holder, and its index was acked again to someone else.

## Who wins when a run is started twice

Fencing alone makes the newest job win. That is safe, but the usual case is a job submitted twice, where the user cancels the
duplicate. The job that is left has by then missed a command, so none of its later checkpoints can be resumed. Refusing every second
attach is no better, since a frozen or unreachable job would lock the run for good.

So a second attach is refused on proof that the first lives, and otherwise takes over and fences it. Neither promise rests on the proof.

| Proof | Verdict |
|---|---|
| A lock in the run's folder, held by rank 0 | Not built. Locks may be local to a machine, and rank 0 can outlive a dead job |
| Steps that advance | Too slow alone: a step can take minutes, and a job that is starting has none |
| Agents look at their ranks' processes | Chosen. One dead or stopped rank lets the new attempt in at once |

The gateway looks five times in 1.25 s, since a job that has just attached may not be visible yet, and one that is being killed still is.
Advancing steps count too, for when some agent is down. My first version took one advance as proof. The simulator's seed 31 refused a
rightful resume with it: a report of the dead job had been held in a frozen agent. Steps must now advance in all five rounds.

A fenced job is told with a warning, and runs on unsteered. Raising would protect the live job's checkpoints from being overwritten, but
steering must not end a run that works. [Bug 315](bugs/bug-315-old-job-overwrites-checkpoints.md) changed that for a job whose checkpoints can no longer be resumed.

A copy of the run's folder lacks the mark of the first start, so rank 0 also gives a gateway half a second to say that the run has begun.
Two first starts from separate copies, with no gateway up, still both call themselves attempt 1.

## Tickets

To believe any client that claims a lost command would let one made-up request stop steering for everyone. So each ack is signed with a
key from the run's secret. The client shows it when it waits, and with its next command. A valid one that the log can't match stops the gateway.

## Closing

Under overload, rank 0 once got no answer to its seal in 4 s. Reading the code, it was worse than that: it gave each try 2 s and then started
again, and a request takes about ten turns of the gateway's loop. A longer timeout alone would make every close beside a frozen gateway as long.
Now the gateway beats while it works, and only silence counts, for 8 s in all. The run's own requests also have room in the log's queue that
clients can't fill.

To try it, I let a gateway run for 10 ms in every 310 while 60 clients each kept 20 windows in flight, and ended the run. It closed whole three
times of three, in 7.9, 10.3 and 8.4 s. That is no comparison with 61162b4, which closed in about a second under the same treatment, probably because
it served so few of the queries that its loop stayed short. So I never reproduced the old miss on real processes; a slow seal is tested in the simulator.
