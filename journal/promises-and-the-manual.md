# Where the manual promised less than the four promises, or disagreed with itself

A model that wrote none of the code read release 8e7a9b2's documents against its promises. It found 28 places where a page promised less, and 15 where pages disagreed.
Another went through both lists after the fixes. A caveat is not a fix, so each weakening had to become a bug, or have a reason to stand.
[The list of bugs](bugs/README.md) has each number's state.

## Weakenings that were bugs

| The manual said | Bugs |
|---|---|
| The 5% is exceeded at short steps, high rates and on separate machines, and in overloads | 150 to 152, 164 to 166 |
| Reactions are charged nothing | 156. Extra patches after a refinement are still free: they are the work that was asked for |
| A handler that raises is not undone | 71 |
| An acked command may be `not_applied` | 7, 27, 28, 30 |
| A dead attempt's replies may be undone, and a resume can change the past | 5, 20, 31 |
| A rollback is noticed only if somebody knows a later command | 10 to 14 |
| An absent member may hold the only copy | 15, 16, 38 |
| Users must check the history after `forgotten`, exit status 3 or a closed tab | 39, 99, 103. What remains is a command in doubt, which the client is told of |
| Large arrays are outside the log | 9, 25, 27, 42 |
| A nameless HTTP command has no order or safe retry | 110 |
| Over HTTP the caller must pass `seen` | 100 |
| A gap's region is that of an old step | 77 |
| Replies are wrong until a solver's mistake is found, and in C there is only a warning | 64, 66, 69 |
| Commands miss their targets at the default budget | 167 |
| A gateway's own folder needs `tokens/` again after each change | 88. It now needs that only for new tokens, which fail safe |
| Emptied shared memory hides the ranks | 142 |

## Weakenings that stand

| The manual says | Why |
|---|---|
| The 5% is an average over seconds | A command applies to all of its target at one step, and a kept step is copied whole. Neither can be cut up, so one step is longer and later ones pay |
| Closing waits up to 8 s, and resuming 60 s | Outside the timestep loop. Not waiting would drop acked commands, and the second promise outranks the fourth |
| A command can be `rejected`, `deleted` or `skipped` | The solver's own check, the solver or the operator said so. The outcome is saved, and is the same on all ranks |
| The last step can be seen twice | Closing must apply acked commands, and has no later step to put them at. Each reply is of one state, and `index` says which |
| The last kept step can be well before the last step | Copying every step would break the 5%. The reply names the step that it holds |
| A gather doesn't outlast an agent, and the console uses one gateway | Each fails with the cause, and gives no wrong answer |
| Old logs' writes to fields that share memory may replay otherwise | That order was never logged, in 0.1.0. Checksums differ between machines because the solver's arithmetic does |
| A small run has no station, and nothing above an agent knows patches | It is what keeps a move of 300,000 patches from flooding the tree |
| It ran on 128 machines, not 1,000, and a gather's added time is unmeasured | These say what was measured. They are not settled |

## Disagreements

| Between | Now |
|---|---|
| The README's 0.8 s after a freeze, and the table's 0.9 | The README follows the table |
| "At most 5%" and the exceptions to it | The exceptions are open bugs, in the README's known issues |
| "Ordinary codes are served", and 13% served | The changelog says that the budget limits it |
| "Commands run only inside `apply`", and `close()` | The tutorial names both. It gives `apply` the time, so nothing runs in its `publish` |
| Ghosts "are never written", and "periodic ghosts" were fixed | The first is a mesh's, and the second a point set's |
| Python's rules "all hold" in C, where a swap was only a warning | It is an error in both (64). C alone may change threads between calls |
| "A job attaches once", and attaching after `close()` | It may attach again after `close()` |
| A checkpoint "after `publish`", and the last "after `close()`" | Either |
| A group is "at one step", and reactions hold later commands back | A group is never split. Three sets in a group, with `per_step=1`, all ran and reacted at step 158. For a failed handler, see 71 |
| Commands apply on a lost agent's ranks, and wait for a large array | The guarantees now say that a large array waits for the agent |
| "Most disks", and "the only copy" | The log's page says that it takes a second disk's loss |
| A second job "is refused", and takes over | The Slurm script's comment gives both cases |
| `.hdf`; the gather route; a station for each 32 nodes | Added to the tables, and the exception to the page on operating |
