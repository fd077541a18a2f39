# Bug 943: the time for which a node is stopped is charged to steering

State: partly fixed

A model found it, testing release cdf9a99a. One node of two was stopped for half of the time, in spells of about 15 ms. Only 11 to 54% of everybody's queries were served. A process that took its cores in the same spells starved nobody.

**Cause.** `held_s` is wall time, less waits for a core and stolen time. A stop is neither, so it counts as a call that blocks. The leaps recur, so the controller excuses only the first, and takes the rest for the price of queries.

**Tried.** The finder put CPU time in place of `held_s`, and all queries were served. But a field whose function sleeps for 2 ms then added 35%, with a status of 2.7.

**Fix.** A call is charged its CPU time, and blocked time only up to the wall time that it spent in the solver's own functions, handlers and reactions. If a field is on a device, or the solver has [other Python threads](bug-1007-waits-for-pythons-lock-are-free.md), any call may block, so all of it counts.

**Cost.** Two readings of the clock for each call of a solver's function. A stop inside such a function is still charged, since it can't be told from a fetch that blocks.

**Mapped files.** That fix left out the library's own waits for a page of a mapped file. A call in which the thread has had a major fault is now charged for all of its blocked time, which `test_a_wait_for_the_pages_of_a_file_is_charged` shows with the real clocks.

**Left.** With `agree`, a short stop inside a command's reduction still counts, which is an expected failure in `tests/simulator/test_stalls.py`.
Leaving out a wait in which the thread neither ran nor faulted would not do. A communicator that sleeps waits in just that way for a slow link, and the other ranks' waits are real in either case. In the finder's case on six cores, all queries were served in four runs of four, but 1 to 13 commands were refused.
Leaving out waits of over three times the median was tried in the last two of those runs, with no gain to be seen. The machine's load was over 50 then.
We also tried [bug 1006](bug-1006-stops-make-commands-dear.md)'s rule with `agree`: a period that takes far longer than usual has its waits forgotten. That passes the simulator's case, and can't see stops of 15 ms.
But groups whose handlers are slow on different ranks then added 14.7% in the simulator, with a status of 4.2. They add 4.2% without it, so it was dropped.
Since [writes share their votes](bug-1230-writes-take-the-queries-budget.md), the finder's script has passed twice on eight cores and once on six, with nothing refused. But commands were still charged 1.8 to 3.8 points.

**Test.** `tests/budget/test_stops.py` stops a process for 0.5 s inside a timed call. It uses the real clocks, since the simulator replaces the one at fault.
