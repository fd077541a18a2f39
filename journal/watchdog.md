# Restarting a frozen role

## The problem

A stopped agent failed all 193 whole-domain queries for 100 s, under `--supervise` and `tend`. A dead one is back in 50 ms.
The danger of a cure is a false kill. Hosts have stolen 57% of a core, schedulers suspend whole jobs, and a solver's own view may hold the interpreter's lock for seconds.

## Options

These were weighed on paper. Only the last was built.

| Option | Verdict |
|---|---|
| The parent in the tree reports silence | It can't tell a frozen role from a cut link, and a lone gateway has no parent |
| A deadline on the wall clock, as in systemd | It fires after every suspension, and on a starved host |
| No heartbeat: read the main thread's context switches in `/proc` | It costs the role nothing, but a saturated loop never sleeps either, so it looks like a spin |
| **A shared byte that the loop sets, with `/proc` read only when it is not set** | Chosen |

The supervisor counts its own looks, 2 s apart, so a suspension of any length is one look. A look counts against a role only if the role is stopped or asleep, and used under 0.1 s of CPU time.
Four in a row kill it. A role that computes is given 20 s of CPU time, which no starved host can run up by waiting.
A role in an uninterruptible wait is spared, since its successor would wait for the same disk.

etcd's keeper still uses its disk on its event loop. It serves no user, and killing it kills a voter. So it counts as frozen only while it or its etcd is stopped.
The same rule covers any role until it serves. My first version watched from the fork, and would have killed a gateway again and again if its start slept on a slow file system.

## Cost and result

The role and its supervisor each wake once in 2 s. That is one more wake a second on a compute node. An agent's supervisor used 60 and 73 µs of CPU time a second, in two runs.
In those runs a stopped agent, station, gateway and etcd were killed after 7.2 to 9.8 s.
At first a log member's supervisor used 6,200 µs a second, since psutil finds children by reading every process. The kernel's own list takes 230.

`LocalCluster.stop` tells the supervisor to leave that role alone. Otherwise every older test that freezes a role would have had its fault ended early, on a slow machine.
The fault trials froze roles by themselves, and I missed that. So a paused node's agent was restarted, and answered from its stopped ranks' frames, where the trial expected a gap. They now use `stop` too.

## Two false kills that a test found

**A job that was suspended again and again lost all three log members at once.** It ran for 0.2 s in every 2.4 s, and its supervisors were continued first.
A look was overdue at each continuation, and found the keeper still stopped. A keeper has no beat to clear that count. SIGCONT now puts the next look off by 2 s.

**Only the main thread's state was read.** A loop that slept while it waited for another thread was idle, if that thread got under 5% of a core. Now all threads must sleep or be stopped.
Reading found this one, and a test shows it. Roles that were starved to under 2% of a core for 21 s were not killed even before.
