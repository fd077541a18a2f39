# Bug 59: A timed schedule aborted MPI if the ranks' clocks rounded apart

State: fixed

A model found it with a solver in which one rank takes two half steps. Each rank decided alone whether time 15 had come, so one ran the action
and its reduction while the other went on. Allowing for rounding only moves the threshold at which they split.

While an action waits for a time, and when its schedule arrives, the ranks now reduce their times and all use the least.

That costs a blocking reduction at each such boundary, and keeps a solver with no `agree` in step meanwhile. I thought about two cheaper ways, and
tried neither. Meeting only near the moment needs a threshold of its own. Meeting only once a ballot has shown the clocks to differ misses the first step at which they do.

`test_an_action_waits_until_the_clocks_of_all_ranks_have_reached_its_time` fails on the old code, with the time given to `apply` or only to `publish`. The script passes.
