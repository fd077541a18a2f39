# Many runs and faults from one command on each machine

Time on hundreds of machines is dear, and there may be no remote shell. So `bench stage` takes its whole script on the
command line: a list of runs, each with its phases, and a timetable of faults. Every machine has the same list.

| Question | Choice | Why not the other way |
|---|---|---|
| How do lent and own memory share a start? | They don't: each run starts everything again | Ranks and agents need other cores in each case, and a lane chosen in one case would carry into the next |
| Who causes a fault? | The victim's machine, to its own processes, by its own timetable | Orders from the client would make each machine a server that runs what it is sent |
| When does the timetable start? | On one byte from the client | A fixed clock time has to allow for the slowest start, and the wait is paid on every machine |
| Which member of the log leads? | Each of the three is hit in turn | Asking needs the log's credentials, and the answer can go stale |
| What about a cut link, or lost power? | Any spell of slow or failed queries is listed, with or without a known cause | |

Runs share one folder, and so one run id. An agent that was slow to end could then join the next run's station. So the
client waits for every machine to close its link before it listens again, with a token for that run alone.

Numba's cache holds only for one kind of processor, and for sources with the same modification times. `pack.sh` therefore
compiles Saltmarsh for Haswell, and each machine runs a copy whose times are fixed.

In a rehearsal on seven loopback addresses with three gateways, a run was up in 6 to 8 s. Through 13 faults no checked
answer was wrong. With a member of the log frozen the slowest ack took 0.6 s, and with the only station frozen for 3 s the slowest query
took 3.6 s. That says nothing yet about real links.
