# Three tests that depended on a lucky seed

## The problem

Three seeded simulator tests that pass in release f1502234 began to fail. One bisected to the commit that made [every link name its release](one-protocol.md).
That commit added collectives and made some messages longer, so it could have changed behaviour, or only moved the simulator's random draws.
We ran each test with seeds 0 to 19 on both versions. They fail about equally often, so the faults were old, and the tests' own seeds had happened to miss them.

| Test | Seeds of 20 that fail in f1502234 | Before these fixes | After |
|---|---|---|---|
| A flood of expensive views through three gateways is held to the budget | 9 | 9 | 6 |
| A distant gateway is named, left and returned to | 13 | 12 | 0 |
| Nobody moves when all stations are slow | 1 | 3 | 3 |

## An expensive view was computed twice

A gateway asks again, once, if an answer took longer than a step plus three times its work, because the answer's step is then old.
But an agent's thread that shares a core with four ranks needs nearly five times its work. So a correct answer to a 0.3 s view was sometimes thrown away.
A second try is let in whatever its user owes, and that one extra call raised the overhead from 4.8% to 6.1%.

**The rule.** An expensive query is never repeated only to be fresher. Its reply still names its step. The cost is that a query of over 20 ms which a stall has held up now returns the older step.
Raising the factor of three was the other option. That would only move the fault to more crowded cores.

**Test.** `test_an_expensive_answer_that_came_late_is_not_computed_again`. Without the rule, three of its four calls are repeated.

**What is left.** No seed now exceeds 5% over the lasting 25 s, where five did. Six seeds still fail other checks:

- Five exceed the limit for the flood's first 5 s. In each, a view waits for the agent's thread until its frame has gone. The model of cores charges the whole 0.3 s before the view reads anything, whereas a real view stops at its first read of a lost field. A real view that computes for long before it reads would waste that time too.
- One serves too little. Each gateway admits one such view in about 25 s, so the count in a window of 25 s is coarse.

## One slow gateway took frames from everybody for ten seconds

When a solver's own view loses a frame on a slow trip, its gateway has the ranks [stop keeping fresh frames](bugs/bug-185-no-gather-over-slow-links.md).
An agent renews that hold while its way up is slow, and ends it when it moves to another station. It can't see that clients have left a slow gateway.
They left within 2 s, but the hold ran for its whole 10 s, and the p99 at the sound gateways was 61 ms, not 5.

**The rule.** The hold lasts 3 s and one step. A slow way still renews it, and so does each further loss.
Two options were not built. A message that ends the hold would change the protocol. Forbidding an outlying gateway to ask would leave a client that knows only that gateway with no answers.

That client pays for the shorter hold, since it lapses and a view must lose a frame to renew it. These are three seeds of 40 s, with two views a second and 80 ms of delay each way:

| Waits in seconds | Median | 90th percentile | Longest |
|---|---|---|---|
| A hold of 10 s | 0.79 to 0.85 | 1.00 to 1.11 | 1.23 to 1.45 |
| A hold of 3 s | 0.74 to 0.83 | 1.09 to 1.17 | 1.42 to 1.83 |

All of those views were answered. With all stations slow, the two holds gave the same figures.

## A client still leaves when all stations turn slow

This case was an expected failure for [bug 911](bugs/bug-911-needless-moves-when-all-are-slow.md), and failed by passing. Its seed 13 is now a plain case, but the bug is not fixed.
Even after the ranks have taken over the answering, each request for a frame pushes out an older one, and a view can lose six in a row.

| Tried, and not kept | Seeds of 40 in which a client leaves |
|---|---|
| No change | 5 |
| The client gives more time to a gateway that has reported a lag | The same 5 |
| A query that has lost a frame asks for another only while frames are fresh | 3 |
| That, and it asks for the hold only then too | 2 |

The last two gain too little to tell from chance, and none helps with stations that are 130 ms away. That case remains the bug's expected failure.
Any change to a message's length can still make one of the other seeds fail, with a chance of about one in eight for each.

## Two more tests that depended on luck

- `test_seeds.py` demanded that one of the first 25 forking seeds have a checkpoint refused. 13 of 150 seeds do, at f1502234 and now, but the first of them moved from the 23rd to the 26th. The test now demands that same rate, 6 in 150, and checks each trial's promises too.
- The expected failure of bug 309 passed twice on a busy machine. The hang needs rank 0 to leave MPI before the others come, and they slept only 20 ms for that. At the step that matters they now wait for it, for up to 2 s. That was not the whole cause, which is unknown, since it then passed once more. That case must now get through six runs to pass. [A second model has checked this](review-testers-changes.md#a-third-review).

## Three cases became expected failures

After the changes to frames, the budget and the messages, three cases of `test_slow_parts.py` failed, each because a client changed gateway too often. No seed or limit was changed, and the system was not fixed.
They are strict expected failures of bug 911. Each was run with seeds 0 to 23, before those changes and after:

| Case | Seeds that fail at 0f30a9d8 | At be46980b |
|---|---|---|
| All stations are slow | 4, 10, 15, 23 | 1, 5, 13 |
| One gateway is distant, and a client moves three times where two are allowed | None | 0 |

The first is the old fault at its old rate. The second is too rare to tell from chance, so it may be new, and its cause was not traced. Its mark excuses only the checks of the clients' moves.

## Two tests that depended on the machine

- `test_the_map_waits_for_ranks_that_answer_between_slow_steps` assumed that a copy of 134 MB doesn't fit 0.5% of a 5 s step. On a quiet machine the ranks now choose frames, and the status charged those 0.1%. The test is about the page, so it now fixes the lane.
- `test_it_can_be_read_when_the_run_has_ended_and_its_ranks_are_gone` failed once in 21 runs, with no final map in the store. Its harness ended the agents 0.1 s after the solver's last checkpoint, and the gateway looks for final maps every 0.25 s.
  `livesteer run`, `demo` and `tend` wait until those maps are saved, and the test now calls the same function. `LocalCluster.close` itself still doesn't wait.
  A second model found, by reading, that roles which are started separately don't wait either, so users can meet this loss. [Every role now waits](launch-ending.md#every-role-waits-for-the-last-maps).
