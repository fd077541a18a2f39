# Bug 161: a client that pipelines commands was starved for good

State: partly fixed

Found by a model, in the fault trials. A WebSocket client with five commands in flight got none in for 30 s, while eight others
got over 200.

**Cause.** A pressing caller had to leave half of the savings, which the others never let build up.

**Fix.** It need not, if it has nothing open and has had fewer commands than a waiting modest caller, or none for a second.

**Test.** `tests/races/test_dear_commands.py`: it gets about as many as each of the others. The tester's five were acked in 4.4 s.

**A second cause.** In `abacus-timers --seed 4`, 11,092 of a WebSocket client's 11,125 commands were never settled. It repeats each command by
itself, so they arrive out of order, and one that the log turned back had used up its caller's turn. Commands now wait in the order of their
numbers, such a turn is given back, and a repeat that the log has answered needs none. The test's disorderly case failed before, and passes.

**Left: that trial still doesn't pass at the default budget.** It was stopped twice, after 10 and 14 minutes, on a busy machine. Its four ranks share
two cores, have steps of 12 ms and no `agree`, and rebuild every layout when they bind. Upkeep and the agents' reports took 4.5 to 6.3%,
which can't be refused ([157](bug-157-binding-and-copies-free.md)). That leaves queries and commands 0.3% each: about two commands a second, of the 40 that
its clients send and never give up. Their repeats then took all of the gateway's core. Its timing client needs a reply every 0.27 s, as one of 300
connections of one user, and got none in 20 s.

**Tried for the trial.** [Savings for a newcomer](bug-327-crowd-refuses-newcomer.md) and [pacing by what upkeep leaves](bug-167-late-service-after-faults.md) were kept,
and didn't suffice. Having its clients withdraw commands after 30 s was taken back, since the trial didn't end with that either. The trial is unchanged.

**`timers --seed 4` is marginal too.** Side by side on two busy cores each, it had 2 of its 17 timings too far apart both before and after these changes, with
medians of 0.21 and 0.18 s. Beside other work it had 6. No other check failed. Its load is beyond the budget, and the timing counts waits in the queue.
