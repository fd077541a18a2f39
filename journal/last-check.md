# The last check

Two models that wrote none of the product made this check. The first ran it on e73718b6 and the commits just after, and the second repeated it with new seeds on ffc0edf2, which has [the cadence](cadence.md). No person reviewed it.

**No answer was wrong, and no acked command was lost, repeated or reordered. The 5% did not hold in overload.** Of the 68 trials of `python -m faults`, 15 failed the first time. The second time 5 failed, all on service. One `set` also [ended another user's forcing](#the-kits-failed-runs), in a way that was already known.

Everything ran on one shared machine of 32 cores, at the default budget. Commits after ffc0edf2 were not checked in this way. [The check before](last-check-d755492b.md) had another judge.

## The promises

A kit of its own checked these, with its own solver, ten asyncio clients, two HTTP clients, and one or three gateways. Its model knows only what the clients sent and the final history. The kit is not in the repository, so only the trials further down can be repeated from here.
Its faults were kills, freezes, cuts, lost nodes, crashes of ranks, ends with a resume, and full, old and empty disks.
The first check had 14 runs, on e73718b6, 88647810 and d6cecd3f, with 334 faults and 6,815 acks. The repeat had 7 runs, with 148 faults and 4,441 acks. The table gives the numbers of checks.

| Promise | How it was checked | First | Repeat | Result |
|---|---|---|---|---|
| A reply is of one step | Each value against the model at its step and index; gathers too | 18,649; 413 | 10,457; 225 | Held |
| A missing piece is named | There is no mask or gap unless it was asked for and named | 18,852 | 10,457 | Held |
| `query_all` is of one step | The attempt, step and index of its replies | 13,917 | 7,868 | Held |
| An acked command is logged once | Each ack, HTTP repeats included, against the final history | 6,815 | 4,441 | Held |
| It applies once, to all pieces, at one step | The solver's whole state at each step; each outcome | 15,848; 5,294 | 5,714; 3,474 | Held |
| One client's commands apply in order | The order of calls against indices | 6,575 | 4,268 | Held |
| The simulation never waits | No step takes over 1.5 s while steering fails | 16,226 | 6,111 | Held, but for one of 2.9 s when the whole machine stalled |
| Steering adds at most 5% | Step time against bare runs; the status | 2; 14 runs | 1; 7 runs | [**Missed**](#the-5) |
| A refused or withdrawn command never applies | The history lacks it | 10,299 | 4,502 | Held |
| A told outcome and the history never change | Each against the final history | 6,033; 20,233 | 3,877; 7,217 | Held |
| A client sees its commands, never goes back, and writes after what it saw | Each client's timeline | 12,301; 12,538; 5,291 | 7,027; 7,144; 3,533 | Held |
| Subscriptions go forward and count skips | Successive updates | 1,636 | 1,226 | Held |
| Schedules act at their moment; cancels; forcings | The model | 297; 255; 184 | 205; 181; 137 | Held |
| `end_step` reduces after the step's writes | The reduced value against the model | 14,938 | 5,003 | Held |
| Each rank gets each request once, in order | Each rank's own file | 1,153 | 802 | Held |
| A replay repeats the run | The state at each step | 16,619 | 7,023 | Held |
| Records are true, keep what they showed, and list gaps | Each row, and the steps that were due | 13,713; 11,452; 410 | 14,378; 8,330; 317 | Held. They kept 70% of due steps, and then 95% |
| Tracks are true; alarms fire once, at the first step | Every sample; the step, value and action | 828; 24 | 271; 21 | Held |
| `based_on` lets no overlap through, and loses no update | The manual's footprints; a counter that all clients raise | 663; 296 | 507; 226 | Held |
| A conflict is true, and names the first writes | The same footprints | 2,428 | 1,873 | Held, with [two that the kit flagged](#the-kits-failed-runs) |
| Only `override` ends another user's forcing | The model | Counted with owners | 117 | **Failed once** |
| The history's filters, `active` and owners are true | The final history | 911; 4,395; 332 | 500; 2,788; 241 | Held |
| A save is listed; a branch with no change is the run, and stands at its end | The model | 46; 513; 12 | 21; 300; 6 | Held |
| A kept map is the newest that is due; a backup opens | Its samples; the history and series | 336; 60 | 97; 33 | Held |

Twenty kinds of lie were planted in each record. In the first check the kit saw 266, had no place for 9 and missed 5, which it saw after it was corrected. In the repeat it saw 138, had no place for 2 and missed none.

### The kit's failed runs

The first check flagged seven runs, and none showed an error of the product. The kit lacked several of the manual's rules, such as refusals for an ended run or a full disk. It was corrected, and nobody else reviewed those corrections.
Three of those records stay flagged. One had too little time to catch up after a resume, one had the machine's stall, and in one the kit's own take-over never happened.

Two of the repeat's seven runs failed.

| What was seen | Cause |
|---|---|
| A `set` with no `override` ended another user's forcing | **The product.** It was logged 2.3 s behind a group that overrode the forcing, and a check then rejected that group. The log [takes such a command to apply](conflicts.md#what-is-not-known) until it has an outcome. This is a known issue |
| Two conflicts named a schedule and its cancel | The kit is older than 365dd7a3, which added that rule. Both writes did overlap the schedule, whose cancel had been acked less than 0.4 s before |

The kit also notes, and allows, what [the guarantees' limits](../docs/concepts/guarantees.md#limits) allow. In the repeat, resumes undid 8 states that dead attempts had shown, and 186 outcomes were `not_applied` until a resume. The clients of two saves never learned their fate.

## The 5%

In an overloaded run, each core has four ranks, an agent and a competing process.

| Run | Status, median | Added against bare runs |
|---|---|---|
| Overloaded with no faults, e73718b6 | 7.1% | 5.5 ± 2.0% |
| The same on d6cecd3f, on cores that other work also used | 10.8% | 24 ± 4%, which that work may have inflated |
| The same on ffc0edf2, beside other work too | 7.1% | 3.5 ± 2.3% |
| Overloaded with faults and resumes: first; repeat | 17 and 20%; 9.9% | Not measured |
| Ranks that share their cores with the roles, with faults: first; repeat | 6 to 14%; 6 to 13% | Not measured |

The added time leaves out a load's first 5 s. In the first and third rows the two bare runs differed by 5 or 6%, so neither figure settles whether the limit held. The status says that it did not.
In the first check, a new load's first 4 s admitted 80 commands, and the status reached 24%. It took 20 s to fall to 7.5%.

## The first campaign

Each trial ran once as `python -m faults NAME --seed SEED --one-call --budget 0.05`, on e73718b6, with seeds 6400 to 6467. Of the 68, 53 passed and 15 failed. They had 1,918 faults, 744,023 checked replies and 54,289 applied commands.
The first start, with four clusters on eight cores, was stopped after `singly-log` had failed. Four trials that were under way began again with their seeds.

| Failed | What was seen | Cause |
|---|---|---|
| `singly-log` 6400, `singly-tree` 6401, `abacus-pauses` 6413 | The log seemed to lack a voter or a leader | Too little CPU. The trial's proxy, which carries every link, got 9% of a core. The log's round trips took 0.5 to 4 s, and the probe has 2 |
| `abacus-pauses` 6412 | A gateway could reach no node | The same. Gateways lost their stations 31 times |
| `abacus-storm` 6407, `abacus-pauses` 6414 | 1 and 323 commands of JSON clients never settled | The same. A repeat takes a round of the log, and those clients give each try 1 s |
| `five-damage` 6444, `five-storm` 6445, `five-repairs` 6446 | The same probe of the log | The same, as in [bug 401](bugs/bug-401-no-leader-seen-after-damage.md) |
| `abacus-resumes` 6418 | 21 timeouts, and 51 outcomes that seemed wrong | The timeouts are as above. The trial's model didn't know a rejection for the budget. With that, all states match |
| `timers` 6428 and 6429, `abacus-timers` 6431 and 6432 | One client of a crowd saw too few steps | [Bug 1330](bugs/bug-1330-one-of-a-crowd-sees-few-steps.md) |
| `resumes` 6448 | 588 outcomes took over 90 s, and all applied later | The run stayed dead during an export of 70 s, which chased the head of the live log. 9b4f8f60 ends an export where the log ended at its start |

To test the first cause, 6400, 6401, 6414 and 6444 ran once more on cores of their own, and passed. They still count as failed. Since 7b0fcfd9, the proxies of a campaign's trials no longer share one part of the CPU.

## The repeated campaign

Each trial ran once on ffc0edf2, with seeds 243670 to 243737, on two to six cores that no other trial used. Of the 68, 63 passed and 5 failed, and none was run again. They had 2,114 faults, 829,755 checked replies and 70,868 applied commands.
The test suite used the same cores for the first half of the 18 minutes. The machine's host took 17 to 37% of the CPU at all but one of the times that we looked.

| Failed | What was seen | Cause |
|---|---|---|
| `timers` 243698 and 243699 | In 1 and in 9 probes, a client on the crowd's token saw steps 0.28 to 0.37 s apart. The limit is about 0.27 s | These are the signs of bug 1330, and we did not trace them again. Every other check passed |
| `abacus-timers` 243701 and 243702 | One query of that client had no answer in 60 s, so the trials ended with no record to check | Probably the same. In the first campaign that client saw 2 and 3 steps in 60 s. We did not separate the cadence's part from the busy machine's |
| `paused` 243722 | Nine commands of one client that floods were still in doubt after 90 s | They were sent while a node's ranks were frozen for 70 s, and gateways held them back for the budget. That client's other commands of those seconds were acked after 86 to 103 s. The trial passed in the first campaign. Every other check passed |

The eleven trials that had failed for other causes than bug 1330 all passed, with their new seeds.

## The cadence

The second model read d15c9eef for ways in which ranks could disagree on a rest, or skip a schedule, monitor, pause, checkpoint or last step. It found none. Whether a step is a rest follows only from reduced values and from the log.
`test_rests.py` has no monitors, so the kit also ran twice on a copy of fced0c92 whose cadence was forced through 3, 3, 2, 1, 4 and 2. One run used `end_step` and one the three calls, both with faults and resumes. None of their 47,219 checks failed.

Reading left two leads, and neither was reproduced. A schedule that is only a few steps ahead may now reach the ranks too late, and be rejected after its ack. And a solver with no reduction has nothing that ends its rests early if its steps grow much longer.

| Changed test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The storm in `test_long_steps.py` is no longer expected to fail | It recorded a miss | It is stricter, with the same body |
| The front's fake run state has `gap_s` | It lacked a new attribute | Yes |
| By turns, a benchmark's query has 10 s and a turn, not 5 s and a turn | Yes. That was about 2.5 s of the load's clock, and the stated limit is 5 s | **No.** It is the stated limit, give or take a turn. Shares served before and after 0fee0bf8 can't be compared where waits pass 2.5 s |
| `test_live.py` waits for a restored gateway before it connects | Yes. Its 3 s also timed a process's start | Yes, for the values and the connection. The start now has 120 s |

## What was not checked

The kit did not check lines as regions, nested and unstructured meshes, a branch's additions and take-over, which monitor yields first, that `active()` is complete, files' attributes or lazy gathers.
Neither check covered the shell, the console, security, recovery times, `faults.week`, power cuts or more than one machine. The trials don't measure the 5%.
