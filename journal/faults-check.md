# The independent check of the promises

`faults/` was written after the system ran end to end, by a model that had written none of it. The question was whether
a record of what clients sent and got, under faults, would ever contradict a promise.

## Choices

- **Cuts hold bytes and deliver them late.** Closing sockets would test only resets. Late delivery is what makes old
  copies of a command arrive after their retries. A separate fault drops what was held.
- **Commands are stopped at each stage by a one-way cut, then the gateway is killed.** A hook in the gateway would be
  more exact, but would test other code than is shipped. At the standard 4 commands a second most 0.3 s cuts would hold
  one command or none, so four more clients send 32 a second. In one campaign 1,797 commands were between send and ack
  when a fault began, 3,708 between ack and outcome, and 1,079 went into doubt.
- **A command is known by a random number in its arguments,** not by the client name and number that the log itself uses.
- **Values use the benchmark's oracle,** which shares no code with the views. Its replay does share the code that applies
  commands, so `inflow` is also predicted from what clients sent. A test plants ten violations and sees each caught.
- **The log is exported after each attempt.** A skip changes what a replay gives, so the final log can't vouch for
  earlier attempts. Replies that show a command whose step that export lacks, or the last step before closing, are
  checked only by their witness fields, if they have any: 3,849 of 299,521 in the same campaign.

## What it found

No whole reply had a wrong value in any run, and no command was repeated or reordered. These were found:

| Finding | How | Cause |
|---|---|---|
| The etcd log stayed dead for good | One storm at peak load, after three campaigns of about 1,000 faults had missed it | A joiner's disk counted before its promotion. The founder died, the learner's disk tied for furthest, and etcd panics when forced to start alone as a learner |
| A resume forked the log and lost 30 acked commands | Guessed from the code, then staged | Rank 0 reached a rolled-back lone gateway before any station did |
| After a resume, 55 replies lacked their client's confirmed command | Resumes during storms | A query admitted in one attempt was retried in the next with no second look at what its client had seen |
| `applied` was saved for a handler that had raised | Guessed from the code, then staged | The fate came only from the agents that could be heard |
| Waiting on an acked command gave `BadRequest` | Storms on a lone gateway | The gateway believed its old disk before the tree had reconnected |
| A large scatter whose upload was lost gave `BadRequest` | The same | The refusal was true, but blamed the request |
| A killed rank's shared memory stayed after a resume | Staged | A node left with no rank never heard of the new attempt |
| A station that could send but not receive was never left | Single faults: out for the whole 1.5 s cut | Its heartbeats still reached its agents |
| A gateway cut from the tree held queries over 1 s | Single faults | It waited out its grace though another gateway could answer |
| Light clients got `Overloaded` while a station was silent | Single faults: 52 in one | Queries waiting on the silent child kept the whole window |
| Confirmation had a p99 of 106 ms with three gateways, and 45 with one | The same record | A 100 ms sleep that a waiting client didn't end |

Each got a fix, and its seed or test was run again. With all of them, `python -m faults --seed 300` made 1,094 faults
in 7.5 minutes with no violation, over 298,323 replayed replies and 23,158 applied commands. The confirmation p99 was
not measured again on a machine quiet enough to tell.

Two more became stated limits: a resumed run that ends before it
has caught up, and commands that wait while shared memory is full. The second was seen on a real, filled tmpfs, where
the run went on to the replay's checksum.

`python -m faults storm --peak --seed 600 --lanes 1` still fails on the shared machine. With the dead log fixed, and 8
cores at a load average near 57, 2,000 queries a second was far past capacity: 15,331 of 181,000 were answered whole, all
rightly. Rank 0 then got no answer to its seal within 4 s, and 128 commands acked afterwards were reported as
`not_applied`. That keeps the promise, but the checker expects an end with no fault to apply everything, and it was left
so. Whether the gateways or the harness's proxy were the slow part is not known. Recovery at peak load is not measured.

## Wrong guesses

- The first two "wrong answers" were an empty maximum and an empty layout, both near an agent's fault. They were right:
  the boxes were 230 m and 222 m high, and cells were 250 m. The replay had agreed, and the witness check had assumed that
  every box holds a cell's centre. In a storm everything is near a fault.
- The checker demanded that an end with no fault leave nothing unapplied. On a starved machine a resumed run was ended
  at step 852 with saved steps up to 893, and 432 commands were rightly `not_applied`. The check now allows that one case.
- Killing all members at a random moment of a repair did not reproduce the dead log in 16 rounds. Holding back the
  promotion does so every time, and is the test.

## Not covered

Power loss, cuts between etcd's members, two disks lost at once, and MPI ranks under storms. Step time under faults is
compared only with the half second before each, on a shared machine. That would show a rank waiting for a failover, but
not a few percent.
