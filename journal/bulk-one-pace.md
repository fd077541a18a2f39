# One pace for bulk data

Gathers had two brakes: their account in the budget, and an even pace of their own with its own rate (`bulk-lean.md`). With one
grant we removed the second, and charged an agent's bytes at a fifth of its usual price. Both were mistakes.

- The lower price came from a cost for each GB of the whole run, on four nodes. But the grant is charged one node's bytes.
- Half of the savings is two steps' income, which with long steps pays for most of a gather. We had met that before.

`python -m bench.gather --gb 10 --one-field --rate 100 --rounds 4 --pause 5 --duration 55` ran in turn on an idle 32-core AMD EPYC
virtual machine, with 4 nodes of 4 ranks and steps of 0.8 to 1.2 s. Intervals are 95%.

| | GB/s | Added, % | Others' p99 in ms, quiet and gathering |
|---|---|---|---|
| From savings, at the low price (302b968) | 4.1, 5.1, 5.6 | 2 ± 24, 14 ± 6, 18 ± 14 | 16 and 16, 24 and 28, 15 and 12 |
| **Evenly, at three quarters of the income** (0717fbf) | 2.2, 2.0, 2.2 | -5 ± 10, 11 ± 35, 3 ± 10 | 14 and 18, 15 and 21, 22 and 17 |

The pace now lives in the agent's meter, beside the rule that leaves queries half of the savings. These runs are too short to show
that it stays within 5%. The first row suggests about 25 ms of step time for each GB, which would put 2.2 GB/s at that limit.

## A solver that has to copy

Such a solver keeps a step only on request, and repays the copy over later steps. With 655 MB in one rank, the first gather began
in 2 s, and the next two failed at their timeout of 10 s. A gather now waits for as long as the run keeps stepping, which took
up to 60 s on a busy machine. Taking the last kept step instead would have given the same old values again. These gathers
also skip the reserves, since each question that was repeated while those filled would have cost a copy.

## Every gateway's link

Streams took gateways by turns, and one that failed moved on for good. Now each range of chunks goes to the gateway that
carries the fewest streams, with those that have lately failed last. This is tested against modelled links, and not yet measured between machines.

Forty clients of eight streams each once used up a gateway's 1,024 files. Its streams are now bounded by that limit, and a gather's
further ones leave room for others' first. All forty then finished, and the gateway had at most 221 files open.

## A relay under TLS

Once links between machines were TLS, a gateway's thread decrypted each stream, and its loop encrypted it again. We forced TLS on
one machine, with the run ended so that no budget applied, and read 490 MB on three shared cores.

| Relay | Streams | GB/s | Gateway's CPU seconds a GB |
|---|---|---|---|
| A thread for each stream, and the loop | 1 | 0.40, 0.41 | 2.8, 2.9 |
| | 2, 4 | 0.23, 0.23 | 5.6, 5.7 |
| **The loop alone** | 1 | 0.29, 0.65 | 3.2, 1.4 |
| | 2, 4 | 0.57, 0.58 | 1.7, 1.6 |

More streams made the threads slower. Python gives up the interpreter's lock for each 16 kB record, so we take it that they spent
their time passing it on. Another client's probes took 28 ms at the 99th percentile beside the loop's relay, and 32 without it.
Between machines one gateway now carries about 0.6 GB/s, so 2 GB/s there needs several. Within a machine, threads still splice.
