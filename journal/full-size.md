# The run on 1,000 machines

One run at commit 2037697. No checked answer was wrong and no command was lost. The 100 ms p99 was missed, narrowly in
two of three standard loads. The 5% limit on step time held at 100 queries a second and **not at 400**.

## What ran

1,000 virtual machines on an overlay network. Its tunnels use each machine's own cores, a TCP connection from the client
to a gateway took 2.0 ms (1.7–6.6), and processors differed by up to a factor of two between machines.

| Machines | Cores each | What they ran |
|---|---|---|
| 964 | 1 | 4,096 ranks, so 4.25 to a core, and an agent on that same core |
| 31 | 2 | A station |
| 3 | 8 | A gateway and a member of the log |
| 2 | 8 | The 40 clients; the gather |

Saltmarsh had 2.0 million patches of 36x36, and moved 3% of them every fourth step. A step took about 520 ms.

```
livesteer init -d run --nodes ... --cell-size 32 --station-hosts ... --gateway-hosts ...
livesteer log -d run --index N --data DIR; livesteer gateway -d run --index N --data DIR
livesteer station -d run --index N
livesteer agent -d run
LIVESTEER_DIR=run python -m saltmarsh --ranks 4096 --patches 2000000 --patch-size 36 --work 8 --witness --steps 0 \
    --first-rank F --local-ranks L --coordinator HOST:PORT --listen 0.0.0.0 --step-log FILE    # bare: --no-steering
python -m bench load run/connection.json --out DIR --witness --duration S [--rate R] [--command-rate 0]
python -m bench.gather --connection run/connection.json --witness --rounds 1 --rate 1 --span 10 --duration 100
```

The order was a bare run of 45 s, one steered run of 1,352 steps with idle spans between its loads, and a bare run of
110 s. All ranks were reachable, at step 8, 23 s after the roles were started. Nothing had to be changed for this size.

## Waits

Every load, each with a fresh seed. Times are in ms, and a refusal counts as an infinite wait.

| Queries/s | Commands/s | Queries | Refused | p50 | p99 | Ack p99 | Applied p99 |
|---|---|---|---|---|---|---|---|
| 400, with three upheavals | 4 | 18,056 | 142 | 37 | **659** | 28 | 2,729 |
| 400 | 4 | 16,011 | 0 | 24 | **102** | 34 | 1,921 |
| 400 | 4 | 15,905 | 0 | 38 | **121** | 26 | 3,200 |
| 400 | 0 | 11,952 | 0 | 18 | 82 | | |
| 400 | 0 | 12,010 | 0 | 18 | **103** | | |
| 200 | 4 | 6,072 | 0 | 18 | 81 | 32 | 2,200 |
| 200, beside the gather | 4 | 20,013 | 0 | 20 | **120** | 39 | 2,940 |
| 100 | 0 | 3,015 | 0 | 17 | 65 | | |

Acks met their 100 ms. Confirmation missed its two steps and 50 ms: the medians were 0.8–1.4 s.

The three upheavals each moved 300,000 patches, in consecutive regrids. No query failed during them, and the p99 of
single seconds was 73–138 ms, against 47–126 before. The 142 refusals came later, in two separate seconds.

Commands raise the median because they draw on the same budget, and an agent that is short of credit has its questions
held for up to 50 ms. That is my reading of medians that switch between 18 and about 55 ms; I did not profile it.
Layouts and whole-domain queries had the longest tails: the latter's p99 was 145–295 ms at 400/s without upheavals.

## Step time

Means from rank 0's step log, in ms, with two standard errors over regrid cycles. Slow cycles cluster, so the true
uncertainty is greater: the two bare runs gave 483 and 534.

| Span | Steps | All steps | Added | Steps with no scheduled regrid | Added |
|---|---|---|---|---|---|
| Bare | 276 | 519 ± 17 | | 461 ± 8 | |
| Steered, idle | 476 | 520 ± 11 | 0% | 466 ± 5 | 1% |
| 100/s, no commands | 56 | 488 ± 13 | -6% | 455 ± 12 | -1% |
| 400/s, no commands (620 and 549) | 92 | 583 ± 41 | **12%** | 487 ± 10 | **6%** |
| 200/s and commands | 44 | 568 ± 30 | **9%** | 502 ± 29 | 9% |
| 400/s and commands (607 and 613) | 120 | 610 ± 31 | **18%** | 554 ± 37 | 20% |
| The same, with upheavals | 60 | 685 ± 76 | **32%** | 574 ± 65 | 25% |
| The gather, 200/s and commands | 144 | 664 ± 43 | **28%** | 606 ± 45 | 31% |

Meanwhile `livesteer status` reported 2.4–4.3%. Four things make up the difference.

1. **The budget counts too much time.** A ballot carries the longest time that any rank took between two casts, and the
   accounts earn their share of that. Where ranks finish unevenly, those maxima add up to more than the clock does:
   status gave an idle step as 630–690 ms, and a loaded one as 740–880. So steering is granted a quarter to a third
   more than it should be, and its reported share is too low by as much. Timing from the end of one reduction to the
   end of the next should cure it. This was found after the run. The change is made, and `budget.md` has its trial on 64 machines.
2. **Network work outside the agent is not charged.** At 400/s the five busiest agents took 5.7% of their cores, and the
   median one 1.9%. On the busiest machines, tunnels and interrupts took about 1.5 points more than when idle.
3. **Commands cause solver work.** A tenth of them refine, which forces a regrid in a step that had none. That is not
   steering's own cost, but this run cannot separate the two. The rows with no commands are the fair ones.
4. **Some regrids take 1.4 s in place of 0.6,** steered or not: 5 of 69 bare, 7 of 119 idle, and 7 of 23 at 400/s with no
   commands. They look like one lost or late packet, and I don't know whether the load made them more frequent.

I first blamed the tunnels for all of a 20% rise at 254 machines, and then took a short bare run, with no slow regrid in
it, as the baseline, which gave 25–37%. Sampling every machine's CPU and a longer bare run corrected both.

## The gather

20.7 GB in 90 s, or 0.23 GB/s, through the three gateways. Its patches tiled the domain, and every cell held the number
of the one step. Twelve streams broke and were resumed. The other clients were all served, at a p99 of 120 ms against
81. The step grew well past the limit, as above. The 2 GB/s target is for one machine, and does not apply to these links.

## Faults

Under 200 queries and 4 commands a second.

| Fault | What happened |
|---|---|
| A computing machine frozen for 13 s | The solver waited for it, and status said `stalled`, `held up by node500`. The 230 queries that needed it were incomplete and named it; the others were served, at a median of 22–29 ms. Commands were acked, and applied after the thaw |
| A gateway and its log member killed | No query or command failed |
| A station killed, with that gateway still down | No query failed, and its agents moved to other stations at once |
| A station frozen | No query failed; the slowest took 709 ms |

After the frozen machine thawed, the slowest query of that load took 371 ms. Its slowest ack took 489 ms. Both killed
roles were started again and rejoined. I also froze a gateway, but it thawed as the measured span began, so that says nothing.

**One step took 5.4 s,** beginning 6 s after the gateway was killed. On all 286 machines with a CPU sample inside that
span, the ranks were idle. Ranks make no call to a gateway in mid-run, and this overlay can delay a first packet between two
machines by seconds, so I suspect one of the solver's own links. I could not prove it. No other step, bare or steered, took
over 2.1 s, except the one that waited for the frozen machine.

## Checks and memory

There was no replay at this size. Of 123,924 answers, 85,209 were checked against witness fields, the tiling of the domain
or the sum of the commands, and 22,446 maxima of speed only for sense. The other 16,269 could not be foreseen; they came
in the later loads, which began with earlier loads' writes in the field. None was wrong. All 1,414 commands were logged and applied,
and the 1,413 that the loads sent were checked to be in the log once each and in their clients' order.

Peak resident memory, after the gather, was 94 MB for a gateway and 71 MB for a station. The largest agent had 94 MB,
and the largest etcd 56 MB.

## Smaller stages

The first two ran on earlier commits, before a fix that made bare runs up to 5% faster, so their overheads may be low.

| Machines | Ranks | Placement | Load | p99, ms | Step, bare and steered, ms |
|---|---|---|---|---|---|
| 64 | 232 | A spare core for each agent | Standard, three times | 62, 63, 67; two stale replies | 122 and 123; 116 and 122; 114 and 130 |
| 254 | 1,024 | 4.4 ranks and the agent on one core | Standard, with upheavals | Infinite: 15% refused | 780 and 958 |
| 254 | 1,024 | The same | 200/s beside a gather of 5.2 GB, at 0.12 GB/s | 117 | 780 and about 950 |

No checked answer was wrong in these either. Eight of the 254 machines could not be set up, and held no ranks. The same
load is easier on 1,000 machines, because each hot place is spread over more agents. `budget.md` has the first trials.

## Power cuts, on 16 machines

At commit 3693477: 40 ranks on 10 cores, 49 ms steps, 20 queries and 4 commands a second for 175 s. A power cut here
discards every write that was not synced. In turn:

1. One gateway's machine was cut off from all others for 10 s.
2. A second one lost power for 5 s.
3. All three lost power at once, and were started 3 s later. Service was back 8 s after the cut; the slowest ack took 7.6 s.
4. The third was destroyed, and replaced by a machine with an empty disk.
5. After that load, the first lost power for good, and a further 15 s of load ran on the other two with no failure.

All 766 commands were acked, logged once and applied, and none of 3,606 checked answers was wrong. No step took over 300 ms.

Of the first load's 3,512 queries, 160 failed. 61 found no gateway in service, and 12 lacked a node as the tree formed
again after the third fault. The other 87 were refused as "more than its share", many with no fault in force, which is
wrong at so light a load. The simulator found such refusals at the same commit, and traced them to too low a floor in
`Admission.check_greed`, which has since been raised.
