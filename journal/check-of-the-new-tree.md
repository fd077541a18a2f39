# A check of the new tree and pushed subscriptions

This is a model's testing. It wrote none of the product, and tried on real processes the native ballot, the timed tree, frames with saved rows, writes with no reduction and pushed subscriptions. It had four cores of a shared machine.

**No value was wrong, and no acked command was lost, repeated or reordered. But WebSocket updates could lack a confirmed command, and a clean end could be killed.** Both are fixed.
`abacus-timers` still failed two of six times at the default budget.

| Bug | State | What was seen |
|---|---|---|
| [580](bugs/bug-580-update-lacks-confirmed-command.md) | Fixed at 3bfb6809 | 693 WebSocket updates lacked their client's confirmed command |
| [581](bugs/bug-581-clean-end-gives-status-9.md) | Fixed at 6f5e3ca5 | Two runs that were asked to end gave status 9 |
| [582](bugs/bug-582-old-replies-while-ranks-drift.md) | Open | Ranks that drift give replies up to 0.7 s old |
| [161](bugs/bug-161-pipelining-client-starved.md) | Open | Under an overload of commands, WebSocket clients that repeat each by itself are starved |

## The promises

They are from the project's goals, the README, and the manual's pages on guarantees and clients.

| Promise | How it was checked |
|---|---|
| All of a reply or update is from the step that it names | Every whole one against a model of the step and the log; its index against each rank's trace |
| What is unreachable is named | A reply with no `missing` must be right throughout, and so must a partial window's unmasked samples |
| An acked command is logged once, and applies once at one step | Acks against the log; outcomes against every rank's trace, in each attempt |
| A refused command never applies, and one client's are in order | The log |
| A command applies after the last step that its sender saw | Outcomes, in the last two rows below |
| A client sees its confirmed commands, and no step goes backwards | What it had been told before each reply or update |
| Updates come every `every` steps, and `skipped` counts the rest | Each pair of updates on one connection |
| A subscriber hears of a node's loss and return, and outlasts faults and resumes | Each must show that within 20 s. The longest wait after a fault was 5.1 s |
| A subscription ends with the run's last step | Each must show that step, and end |
| It doesn't pass to another object of the same name | One is deleted and declared otherwise every 200 steps |
| Overload delays or refuses | In four trials, up to 77% of queries were refused, and every subscriber went on |
| The simulation never waits; groups, schedules, `last_kept`, gathers and HTTP commands | Only by the campaign |
| At most 5%; a client moves within a second; a slow subscriber gets the newest step | Not checked |

## With a solver and checker of its own

`python -m experiments.ledger SEED FOLDER [WATCHERS [FAULT...]]` shares only the cluster and its injuries with `faults`. Its solver vouches for its writes, moves its patches, and edits rows of a static array at each step.
Seeds choose private, lent or shared arrays, the lane, one gateway or three, and whether there is a reduction. The budget is the default.
Subscribers use asyncio, the blocking client, WebSocket and HTTP. One blocks its loop, and one stays away. Gateways, stations and agents are killed, frozen and cut off. A rank is frozen for 12 s, or killed before a resume on four to six ranks.

| Product | Seeds | Faults | Commands | Replies | Updates | Broken |
|---|---|---|---|---|---|---|
| 0cfbe487 | 6, 10 | 30 | 2,844 | 14,953 | 69,785 | Bug 580 |
| ab681156, with 580 fixed | 12, 15, 33; 11 and 20 with 400 watchers | 58 | 4,624 | 19,754 | 186,579 | None, but see below |
| 3c53e3fb, with both fixed | 100, 101, 102, 104, under overload | 64 | 6,454 | 124,635 | 96,722 | None, but see below |
| 0ecc4ddf | 21; 24 with 400 watchers | 22 | 1,660 | 13,921 | 90,356 | None |

Four more trials gave no verdict: two met bug 581, and two ran out of the time that they were given. A solver with a planted wrong value failed, as it should.

The checker at first asked that every attempt apply a command at its outcome's step, and so flagged 38 commands in four trials. That is too strict: a dead attempt may have passed that step before it had the command.
Seeds 12, 15 and 33 had 37 of them. Their records were not kept, so only the nine that were printed were read. In seed 101, five ranks of six applied a command as the sixth died, and the resume applied it a step later. That is [bug 31](bugs/bug-31-told-step-changes.md)'s limit, with no gateway's death.
The checker now holds an attempt to the step if all of its ranks applied the command, or any client was shown it.

When the ranks answer, a rank's death makes nearly every Python subscription raise, since it has shown a later step than the last that was kept. The manual says so. Asked again, each went on after the resume.

## The campaign

| Product | Trials | Faults | Replies checked | Failed |
|---|---|---|---|---|
| 0cfbe487 | 25 kinds, seeds 716204 to 716228 | 761 | 210,224 | 0 |
| 0cfbe487 | `abacus-resumes` 473040, `paused` 473059 | 59 | 24,437 | 0 |
| 0cfbe487 | `abacus-timers` 473036 | 16 | 1,501 | 1 |
| 31e78479 | `abacus-timers` 943300, 538342, 473037 and 716300, at the default budget | 64 | 13,098 | 1 |

The two seeds that [the check before](last-check-d755492b.md) didn't trace passed, so their causes are still unknown. Seed 473036 failed by bug 582.

Seed 943300 left 2,562 WebSocket commands unsettled. Its clients sent 34 commands a second, and 3.5 were logged. Each WebSocket client had 1 to 6 logged, each Python client 14 to 24, and each HTTP client 30 to 48. So beside the overload there is unfairness.
One guess was that a command which the log turns back as out of order still costs its connection a turn. It does, and `experiments/turns_only_when_logged.patch` ends that.
With it the seed gave 1 to 10 against Python's 4 to 9, in a shorter run, and still failed. The patch's test starves nobody with or without it, so the cause is not shown, and the patch was not taken.
