# What commands cost a rank that they barely touch

Among 4,096 ranks, nearly every write misses a given rank. Yet the standard load's four commands a second cost it a quarter to a third of all its steering: taking entries in, the ballot's words about them, trying them, counting the votes and writing receipts. The aim was a quarter of a398f9ad's cost for that work. **It was missed: that work now costs about 0.7 of what it did.**

## How it was measured

`experiments/speed/cold_commands.py` gives one rank bursts of two commands, with its caches emptied between steps. It prints what a burst adds to the step that takes it in and the step that applies it. The machine was busy, and its cores had two speeds, 1.4 times apart. Each row is the best of three alternate runs. In the slow state every figure was higher by that factor, with the same order.

| µs for a burst | Two writes that miss | A miss and a set | A miss and a request | A miss and a hit |
|---|---|---|---|---|
| a398f9ad, from an earlier pair of runs | 223 | 269 | 253 | 423 |
| With [the step's walk in C](../native/step.c), and none of the changes below | 238 | 302 | 277 | 521 |
| The ledger and the ballot's words in C | 201 | 255 | 245 | 471 |
| Other work on the walk | 191 | 256 | 237 | 465 |
| Less Python in the trial | 171 | 208 | 209 | 443 |
| The trial's loops in C | 150 | 196 | 195 | 444 |
| At the end | 145 | 195 | 192 | 438 |

The second row is above the first partly because quiet steps had become cheaper, 69 µs for two against 93. They no longer warm the code that commands share with them.

Four real ranks of Saltmarsh on one core then got the traffic of a node among 4,096. Timers around the parts add to these figures. The two commits ran at once on two cores, of which one was about 1.2 times slower, so the pair at 200 ms was run both ways round.

| µs a rank and step | a398f9ad, 200 ms | Now | a398f9ad, 1 s, slower core | Now, 0.8 s |
|---|---|---|---|---|
| Taking in entries | 21; 17 | 16; 18 | 53 | 37 |
| The ballot's news, of which what is left is the accounts' | 45; 34 | 7; 10 | 103 | 13 |
| Trying and counting | 121; 86 | 70; 84 | 400 | 227 |
| Receipts | 28; 22 | 28; 32 | 74 | 60 |
| **All four** | **215; 159** | **121; 144** | **630** | **337** |

The last column had a fifth fewer commands a step, and the faster core. So the ratio there is also about 0.7 to 0.75. About 6 µs of the ballot's work is now inside the walk, and is not in the table.

## What was built

- **The ledger and the ballot** (`native/ledger.c`, `carry.c`). The words about entries are cast afresh at every ballot, for about 1 µs. So no copy of them is kept up to date, and entries are no longer news that Python must hear of. A rank that already holds a carried entry doesn't hash it again.
- **Less Python in the trial.** A rank that has changed nothing doesn't time the proposal or the count. A set of plain values skips the conversions. A boundary that began with no needs isn't asked for them again.
- **The trial's loops** (`native/trials.c`). Choosing, passing by, counting and making receipts are one loop each. A set, a request or a hit goes to Python for itself alone, so one refine doesn't send its whole list the long way. `usual_entries` is a shortcut that gives up in any doubt. `Commands.choose` stays the rule, and a property test holds the two together.
- **A waiting schedule no longer has `on_access` called at every step.** `apply` knows by then whether an action is due. A solver with a costly hook paid 10 to 15% for that. It still pays while a series runs as well, since old logs need the hook to run before the series moves.

Ten bugs were planted in these paths and in the guards' comparison. The tests that were run for them caught eight. The other two were a box that was tested against a stale layout, and a count that ignored the frontier. `tests/rank/commands/test_passing_by.py` now catches both.

## What failed

- **C that calls Python's API is nearly as slow as Python.** The loops gained 20 µs a burst, where 100 had been estimated. The time goes on machine code that has left the caches, and decoding a command or making a `Receipt` runs the same code whoever calls it. Sampling put only a quarter of a burst's time in the interpreter's loop. No function is over a tenth.
- **Prefetching** a step's code objects and instances, so that their misses overlap. On the four ranks it took 50 µs off the step's parts, and itself took 25, for about 1,800 lines of cache a step. A run without timers showed no gain: 594 µs against 591, each ± 27. It also depends on CPython's object layout. `experiments/speed/prefetching.py` keeps a small form of it.

## What was considered, and not built

- **Having the agent digest each entry once for its node.** Ranks that vote early get most entries from the ballot, and not from their agent. A digest would have to ride there too, and take about a quarter of the room.
- **Testing boxes after the proposal,** which would spare the second call of `on_access`. Every hit would then be tried as one that runs ahead is, with that order's [known limit](bugs/bug-1707-proposal-that-mends-the-state.md).

## What stands in the way

A miss still makes a `Command`, a `Trial` and a `Receipt`, in about 40 cold Python calls a burst. To make none, C would have to read MessagePack, the mailbox's records and the layout, write the receipts' rows, and keep the outcomes for checkpoints. That is about 160 more lines, which the limit on native code had no room for. By estimate it would leave 55 to 60 µs a step at 200 ms, or 0.3 of a398f9ad's. Sets and refines would be over a third of that, since they run the solver's own code.
