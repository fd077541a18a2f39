# A confirmed action always runs

The ranks used to time each scheduled action, and reject the later ones of a kind that was too far in debt. To a rank's clocks, a frozen node looks like a slow handler. On real processes, two freezes of 2 s in a row made 9 of 12 confirmed actions of a handler that takes no time end as `rejected` ([bug 1231](bugs/bug-1231-two-freezes-reject-actions.md)). A paused node is one of the failures that the system must survive.

| Option | Result |
|---|---|
| Forgive more stalls | Each one that is forgiven is also one more call of a handler that blocks. Four were forgiven, and any limit can be passed |
| Run everything, and guess 10 ms for a handler that has never run | The design before [bug 153](bugs/bug-153-schedules-ignore-budget.md)'s second fix. A handler of 200 ms at every fortieth step added 28% |
| Refuse every schedule of an untimed handler | A handler can be timed only by running it, which changes the simulation |
| **Run everything that is confirmed, and confirm less** | Chosen, and the only one that was built |

## The rule

- The budget refuses a schedule only before it is confirmed.
- A handler that has neither been timed nor declared `cost_s` has one waiting action at a time. The gateway stamps such an action with a price of 0, and the ranks apply the limit, so it holds across gateways. It goes by the handler's name, since one handler on 30 objects had escaped an earlier limit.
- If confirmed actions overrun all the same, they run. The gateway charges their user, the status shows the overrun, and that user can schedule nothing that runs the solver's code until it is repaid. Cancelling needs no credit.
- A rejection that an earlier release has logged is repeated as it ran.

That deleted the debts of each kind, the detection of stalls, and one reduction after each scheduled handler. The controller still needs the actions' total time, so that now rides in the accounts' ballot, as one more word.

## What each part gives

These are in the simulator, with steps of 25 ms and a handler of 200 ms at 20 steps that are 1 s apart.

| The handler | Result |
|---|---|
| Is untimed | 1 of 20 schedules is confirmed. Once it has run, as many are confirmed as keep the run within the budget |
| Declares 200 ms | As many are confirmed as fit, and all of those run |
| Was timed at 10 µs, and has grown expensive | All 20 run. With ten such actions the status showed 25% on commands |

The script with the two real freezes now runs 12 of 12. An alarm's action never passed through the debts. A test now shows that eight freezes in a row inside an alarm's view don't stop the alarm either.

## The price

- A handler whose cost leaps after it was timed can take the run past its budget, for as long as its confirmed actions last or until somebody cancels them.
- Debts belong to the gateway that took the commands. After that gateway restarts, or at another one, the user owes nothing.
- A reaction to a built-in command is still priced at 10 ms until it has been timed, since no gateway knows which effects have reactions.
- A freeze inside a handler is charged to the action's user, who then can't schedule handlers for a while.

## Wrong guesses

- That a declared cost should be a floor under the timed one. A solver that declares a cautious cost would then lose dense schedules of calls that are known to be quick. So the declaration counts only until the first timing.
- That a gateway's debts were always up to date. It paid them off only when a command came, so the status named a user as held back for as long as nobody sent one. The test of repayment found that.

## What a tester found

A model that had not written the rule tested it.

**A handler that had been timed was refused as untimed.** This is a refusal of ordinary use, and the rule caused it. Only the gateway that had taken a command knew its time. After that gateway's restart, or at another of three, 287 of 288 schedules of a handler of 0.1 ms were rejected. A call in a pause didn't count either, though the error says to send the command once.

| Option | Why not |
|---|---|
| Every gateway learns from every receipt | A restart would still forget, and a receipt doesn't name its command |
| Store the timings in the log | It adds to the stored format, for numbers that go out of date |
| **The ranks remember each handler's last call** | Chosen. They outlive any gateway, and already decide on each schedule |

The ranks use their own timing only where the gateway has given no price, which costs that schedule one reduction. The timing counts only for the same regions, since ranks don't know the gateway's guess by size. It is one rank's time, so it is too low where ranks share a core, until the gateway has timed an action itself. All 288 are now confirmed, and a handler of 200 ms is still held to the budget.

**What held.** In the simulator, 864 schedules of a `set`, and as many of a timed handler, were all confirmed: through one gateway and three, and after a resume. On real processes with three gateways, 96 of 96 schedules of a `set` with a reaction were confirmed, and so were 48 of 48 of an undeclared handler after each gateway's restart. All 158 confirmed calls ran, six of them for alarms, though the rank was frozen for 2 s inside the handler six times. Their user then could schedule nothing with effects for 218 s.

**Left.** A built-in command whose reaction has never been timed is priced at 10 ms. Twenty schedules of one with a reaction of 200 ms are all confirmed and all run, where the debts had rejected most. To allow one at a time would refuse every timetable of such writes, and a reaction has no `cost_s`.

**Since then,** the ranks time each reaction, and price a built-in action at no less than its reactions. One that has never run counts as the `cost_s` that `react` now takes, or else as 250 ms. The twenty schedules now keep the 5%. A reaction of several seconds that has never run can still overrun, and a dense timetable for one that has neither run nor declared its cost is rejected.
