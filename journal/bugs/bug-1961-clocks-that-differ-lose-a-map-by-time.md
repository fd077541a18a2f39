# Bug 1961: ranks whose clocks differ can lose a map by time

State: open

[The project's records](../kept-maps.md) admitted it. Each rank finds the step of a `keep_every_time` map by its own clock, with an allowance for rounding. If clocks differ by more, the shares are of two steps, and reading that map raises `Incomplete`.

**Weighed, and not built.**

| Option | Why not |
|---|---|
| Compare the clocks at every step, as a record by time does | Uneven ranks would meet at every step. The budget could then stop the track, which loses more, in runs whose clocks agree |
| Compare them without waiting, as schedules do | With the solver's own communicator that [can hang ranks whose times differ](bug-309-clocks-apart-hang.md), which is this very case |
| Merge shares of neighbouring steps | A reply must come from one step |

**What would fix it.** Carry the least time in the ballot, where the solver has a reduction.

**Test.** `test_a_map_by_time_is_kept_though_the_ranks_clocks_differ` is expected to fail.
