# A confirmed action always runs

The ranks used to time each scheduled action, and reject the later ones of a kind that was too far in debt. To a rank's clocks, a frozen node looks like a slow handler. On real processes, two freezes of 2 s in a row made 9 of 12 confirmed actions of a handler that takes no time end as `rejected` ([bug 1231](bugs/bug-1231-two-freezes-reject-actions.md)). A paused node is one of the failures that the system must survive.

| Option | Result |
|---|---|
| Forgive more stalls | Each one that is forgiven is also one more call of a handler that blocks. Four were forgiven, and any limit can be passed |
| Run everything, and guess 10 ms for a handler that has never run | The design before [bug 153](bugs/bug-153-schedules-ignore-budget.md)'s second fix. A handler of 200 ms at every fortieth step added 28% |
| Refuse every schedule of an untimed handler | A handler can be timed only by running it, which changes the simulation |
| **Run everything that is confirmed, and confirm less** | Chosen, and the only one built in this round |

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
- Timings and debts belong to the gateway that took the commands. After that gateway restarts, or at another one, an undeclared handler is untimed again, and the user owes nothing.
- A reaction to a built-in command is still priced at 10 ms until it has been timed, since no gateway knows which effects have reactions.
- A freeze inside a handler is charged to the action's user, who then can't schedule handlers for a while.

## Wrong guesses

- That a declared cost should be a floor under the timed one. A solver that declares a cautious cost would then lose dense schedules of calls that are known to be quick. So the declaration counts only until the first timing.
- That a gateway's debts were always up to date. It paid them off only when a command came, so the status named a user as held back for as long as nobody sent one. The test of repayment found that.
