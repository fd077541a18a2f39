# Bug 161: a client that pipelines commands was starved for good

State: fixed

Found by a model, in the fault trials. A WebSocket client with five commands in flight got none in for 30 s, while eight others
got over 200.

**Cause.** A pressing caller had to leave half of the savings, which the others never let build up.

**Fix.** It need not, if it has nothing open and has had fewer commands than a waiting modest caller, or none for a second.

**Test.** `tests/races/test_expensive_commands.py`: it gets about as many as each of the others. The tester's five were acked in 4.4 s.

**A second cause.** In `abacus-timers --seed 4`, 11,092 of a WebSocket client's 11,125 commands were never settled. It repeats each command by
itself, so they arrive out of order, and one that the log turned back had used up its caller's turn. Commands now wait in the order of their
numbers, such a turn is given back, and a repeat that the log has answered needs none. The test's disorderly case failed before, and passes.

**Left: `abacus-timers --seed 4` doesn't pass at the default budget.** It never finishes its first timing. We logged every charge of its ranks and agents, with no fault, on a busy machine.
Its four ranks share two cores, have steps of 15 ms and no `agree`, rebuild every layout at every step, and declare an object anew every 30.

| Work that no request can be refused for | % of the time |
|---|---|
| Sampling ten fields for `close`, and following their bindings | 0.9 to 1.2 |
| Agents' reports: 0.4 for lists of objects, 0.3 for two spare frames a second, and the rest for timers and beats | 0.8 to 1.4 |
| Ranks waiting for each other, in ballots and after commands | 0.6 to 1.9 |
| Declaring, and comparing and showing the lists | 0.4 to 1.0 |
| Ballots | 0.5 to 0.6 |
| Binding | 0.4 to 0.5 |
| Finding that no action is due | 0.2 to 0.3 |

That is 4.1 to 6% together, against an income of 4.25. So requests get only their floor, of which queries have 0.2 to 0.3%, or 2 to 3 ms a second.
The check wants six of twelve replies to one connection within 0.26 s each. A batch costs the agent and the ranks at least 1.5 ms, so that is 6 ms a second: twice what all queries have.
And the connection is one of 300 of a single user. **No order of admission gives that within 5%.** Upkeep would have to fall to about 2.5%, and the largest part is a check against wrong answers ([164](bug-164-short-steps-exceed-when-idle.md)).
With `--budget 0.1` on a busier machine upkeep was over 7%, and the first timing had not ended after a minute.

The accounts also showed [faults in admission](bug-167-late-service-after-faults.md), which are fixed, as is [the starving of dearer queries](../overload-reserve.md).
The clients' repeats of refused commands take all of the gateway's core, a third of it for checking their token on another thread.

**A second attempt** rebuilt [who goes first in an overload](../overload-reserve.md), after the samples for `close` had been cut. Refusals now come in 0.2 s, and not 2. But the trial still doesn't end.
On four cores of a busy machine, upkeep was 3.7 to 5.2% and frames 0.8 to 1.5%, so queries had their floor of 3 ms a second. The timing client got 21 of its 204 replies in 170 s, and 149 in 200 s with `--budget 0.1`.
It can't take long over them, since a WebSocket client's commands pile up meanwhile, and must settle within 90 s. At 1.5 ms a batch, its 204 would take all the queries' income for 100 s.
With `--budget 1` the trial passes in 40 s.

A larger floor would pass it, but would break the 5% wherever upkeep is between 3 and 5%. What is left to try is on the side of charges: these ranks sleep for most of a step, and yet pay in full for their agents' time.

**Tried for the trial.** Having its clients withdraw commands after 30 s was taken back, since it didn't end with that either. The trial is unchanged.

**`timers` passes** at the default budget: see [bug 376](bug-376-newcomer-waits-in-crowd.md).

**The trial now ends, and fails.** A timing that takes over 60 s, like any other wait there, is a violation. On five cores of a busy machine, `abacus-timers --seed 4` says after 67 s that a client was shown only 6 of 12 steps.
`timers --seed 4` passed beside it, with 16 faults. The cause is as above, and no further fix was tried.

`tests/system/test_costly.py` was tried again with the release's limit of 10 steps at the default budget, five at a time. The longest gaps were 3 to 19 steps, and four runs of ten failed, so its limit stays at 30.

**It can still fail to end.** In the last campaign, seed 880811 passed, but with seed 880810 the trial's clients were still running after 11 minutes, four of them after the simulation's last output. That was not traced, and may have another cause.

**Since [the budget is measured](../measured-budget.md#stated-limits),** upkeep's share is a stated limit. [The trial's last cause](../critical-path.md#the-trial-abacus-timers) was a backlog that nothing ever refused for good.
