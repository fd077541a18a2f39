# Leads about upkeep that were followed up

**With jittering ranks and no `agree`, upkeep is 2.8% where it was 0.3%.** Mostly the release didn't charge for waits that it had too. In the simulator, three uncoupled ranks with steps of 2 to 20 ms lost 1.5% and were charged 0.1;
now they lose 2.4% and are charged 0.9. The extra loss is the price of [quicker commands](bugs/bug-163-commands-time-out-with-drift.md). Under real MPI, three ranks of `tests/solvers/drifting.py` added 0.7% and were charged 1.6 with a lag of 1,
and 2.1 and 1.7 with a lag of 8, in one run each. One real overcharge was found and mended: waits were multiplied by the number of ranks that share a core, as CPU time is. `tests/grant/test_costs.py` shows that.
The charge errs low for uncoupled ranks, 3.8% for a loss of 6.4 at worst, probably because it takes the least of noisy means.

**Ranks whose clocks differ by part of a step might hang.** They did. It is [bug 309](bugs/bug-309-clocks-apart-hang.md).

**`apply` and `publish` from different threads.** The difference of two threads' CPU clocks could be hugely negative, which by reading would have forgiven that period's commands. It is now held between 0 and the time that has passed. Without the lower limit, a test in `tests/budget/test_upkeep.py` sees a command charged minus 1,000 s.

**Each own command on parameters that some rank lacks sends it all of their values.** It does, and that is charged. With an array of 8 MB on one of two ranks, a client's commands were held to 1.1 a second. The calls took 3.4% of the time, and status said 3.8.
Sending only what has changed would mean reading it all anyway, since a handler may write in place.
