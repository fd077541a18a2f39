# A courier for the agent's usual step

## The problem

On Desk at 25 ms an ordinary run added 3.3 to 3.9%, and 5.3 to 6.5% in lockstep. The agent was half of that. Two earlier entries had concluded that
[bytes were its cost](large-records.md), and [not messages](one-message-a-step.md). Both rested on timers, which can't see the event loop, and add to small functions.

`python -m experiments.speed.account ordinary 250` samples each process by its own CPU time, with the Python stack and the native place. Unless they say otherwise, the figures
here are its µs a step: one node of four padded ranks, 250 queries a second and steps of about 30 ms, on five cores of a busy virtual machine. They vary by a fifth from run to run.

| The agent | Before | With the first courier |
|---|---|---|
| The kernel: sending | 124 | 120 |
| The kernel: two wakes, and their reads | 115 | 99 |
| The event loop, and the courier with its calls of the interpreter | 70 | 185 |
| Python: the batch, entries and stamps | 198 | 48 |
| Python: answers, reports, ticks and the meter | 519 | 173 |
| **All** | **1,026** | **625** |

**So at short steps the bytes were an eighth.** The rest was Python with cold caches, spread over forty functions.

## The design

`native/fast_path.c` is the link's protocol and the bells' reader. It decides nothing, and repeats what Python has just done.

- After Python has staged a batch, it stages those like it for 4 s.
- Before a look, Python has it remember the words that reports are made from. While none changes, a look would find nothing.
  If all ranks have left the same labels, it then joins their answers, fills in a template that Python has encoded, sends that, and charges its time.
- On a plain socket, large parts go from the outboxes to the kernel with no copy. What the socket doesn't take, and everything on a sealed link, is copied once and goes through the link.

It runs on the event loop, so it has no lock, no second connection and no failure of its own. The simulator runs it, except for the plain socket.

| Change, by itself | Gain |
|---|---|
| The courier | 1,026 to 625. In lockstep, by turns: 4.9 ± 0.5 and 4.4 ± 0.7% became 4.1 ± 0.7 and 3.5 ± 0.7, with other changes of that hour |
| It also sends the answers that follow a report | **Nothing at first.** Entries stopped it, and most reports are of commands. Once they didn't, Python's joining and writing, about 100, left the profile, and the courier's sending took about half as much |
| Bounds are audited by the reductions' kernel, not NumPy | 28, 28 and 25 of each rank became 5, 6 and 4 |
| The late bell is set with no `ctypes` | Setting it had taken the node's last rank about 12. Not measured again |

In three alternating pairs, with steps of 31 to 36 ms, all of these took the agent from 1,055, 1,216 and 1,085 to 739, 602 and 638. A rank went from 634, 668 and 578 to 602, 553 and 522.

**It gains nothing on a node that sends megabytes at each step.** Above 1 MB on a sealed link Python still sends, in portions and from several cores. With four ranks a core and 105 ms steps,
in network namespaces, the agent took 99 and 74 µs a query before, and 105 and 93 after. There the earlier entries were right. Of 7,300 µs a step, the kernel's sending is 22%, AES 16%, and
avoidable copies 10%. Sealing from the outboxes would save that tenth only if the cipher were called natively, since a step has over a hundred pieces.

### Ranks that drift

In a solver with no reduction, some ranks have answered the next step when the last one rings. Python then took all that there was, so the labels differed at the next ring too, and the courier stayed out.
Now up to eight small answers of a leading rank wait in its outbox for the others', or for the agent's next timed tick. Such an outbox is never empty, so it goes round. A query that only such a rank holds waits that much longer.

With `account stencil 150` and a rival process on one rank's core, the agent took 38, 40 and 38 ms a second before, and 35, 33 and 34 after. With no rival, six pairs showed no gain.
Starting that solver's ballot takes each rank 90 to 160 µs, two thirds of it in the call of `Iallreduce`. That was left as it is.

## Tried, or weighed, and left

| Idea | Outcome |
|---|---|
| The courier changes cores after sending, so that its two wakes hold up different ranks (`experiments/agent/courier_hops.patch`) | In lockstep 3.6, 3.2, 3.2 and 3.2% became 3.0, 2.7, 3.1 and 3.5, each ± 0.5. It would leave the core with most slack where there is one |
| A persistent MPI reduction (`experiments/speed/cold_reductions.py`) | A cold ballot on four MPICH ranks takes 82 to 88 µs, one number 67 to 77, and a persistent ballot 44 to 53. **So the ballot's width costs little.** Not built: every reduction that may meet a ballot would have to be persistent too, and other MPIs and sizes are unmeasured |
| Huge pages for all of the gateway's heap, and for the interpreter's code | 197 to 227 µs a query became 233 to 241 |
| Settling an idle run's accounts once a second | It would save about 12 µs. The step time in the status was then 14% out in a test, so it was taken back |
| [Ranks that send](native-ballot.md#a-design-for-ranks-that-send) | Not built. The last rank would pay about 135 before the halo exchange, where the courier pays about 240, partly in slack. By that estimate it gains half a point in lockstep, and none otherwise |
| A thread, or a wait of the courier's own, in place of the event loop | Not built. It might save 100, and would share a socket with the loop or rest on libuv's insides |
| A native usual step in the rank | Not built. It might save 110, for a second copy of the boundary's states |

## The distance left

Single runs of a quiet Desk. Where there are two figures they are of 6b85e6dd and 84013e44, and otherwise of the first, in which entries still stopped the courier.

| Case | Served, % | p99, ms | Added, % | Must | Limit |
|---|---|---|---|---|---|
| In-band | 100 | 163 | 5.4 ± 1.3 | | |
| Ordinary, at 30 ms | 100 | 67 | 3.2 ± 1.2 | 2.5, and 2 steps: **missed** | 1.2 |
| Lockstep, which the first one's budget throttled | 56; 100 | 49 in the second | 3.1 ± 0.7; 3.7 ± 1.0 | 3.5: **missed** | 1.2 |
| Tuned, at 31 and 21 ms | 100 | 8.2; 6.9 | 2.8 ± 0.9; 3.5 ± 0.5 | 1.5: **missed** | Tens of µs |
| Tuned, 4,000 a second | 98; 99.3 | 204; 212 | 4.7 ± 1.9; 8.1 ± 0.9 | 20 ms within 5%: **missed** | |

In both of the last runs the status was at or over the budget's target, so we take that p99 to be mostly the budget's queue. That was not traced.

No part of what remains is large.

| µs a step | Parts |
|---|---|
| An ordinary rank: 500, where the limit is about 100 and its commands | Commands and their ballots 85; kernels 75; getting arrays, bounds and tables for them 90; the rest of `agree`, `apply` and `publish` 125; accounts 25; spare copies 50 with the budget doubled; layouts 20 |
| A tuned rank: 670, where 1.5% allows 375 | Fields and bounds 185; the rest of a frame 85; `edit` 105; `empty` and `release` 60; commands 70; the ballot, accounts and the rest 165 |
| No client: 210, where 0.5% allows 125 | The three calls 60; accounts 25; spare copies 40; the agent's beats 45 and ticks 30. Slack hides most of the agent's |

**The gateway** takes about 220 µs a query at 2,500 a second, so one core is nearly full at 4,000. System calls are 21%, planning 15%, admission and its accounts 14%, and the rest is spread over dozens of functions.

**Lent memory** settles at 7.3 copies of a field of 4 MB a rank, and is 8 or more at the start. The third set of the changing fields is 3.5, which keeps the frame before the newest whole.
Records of edits and the control block are 1. The library's modules take 6 MB, which is 1.5 copies only at this size. The rest is private, and was not traced. The must of 6 is **missed**.

**An ordinary gather** of 0.4 GB ran at 0.55 GB/s from four ranks beside 25 queries a second, charged 4%. Its agent took about 0.3 CPU s a GB with all else included. So a gather is held by what the standard load leaves
of the budget, and not by its own path.
