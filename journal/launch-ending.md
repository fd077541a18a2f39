# The solver ends first, and steering last

## The problem

`livesteer run` treated the solver as one more child of the roles' supervisor: one pid to signal, a file to print to, and a
process group to kill when that pid ended. Each of the three was a way to lose a solver's unsaved state (bugs 124, 127, 143 and 144).
On a cluster the roles obeyed SIGTERM at once, although a scheduler sends it to the ranks in the same instant (125 and 126).

## Who holds the solver

| Option | Why not |
|---|---|
| The supervisor, as before | Its death kills the solver |
| A keeper process that adopts orphans | It is one more process whose death breaks the solver's output |
| The launcher itself, with the solver printing straight to its terminal | Ctrl-C also ends a `tee`, and the solver's next `print` raises |
| **The launcher, through a pipe** | Chosen |

A thread empties the pipe into two queues, one for the file and one for the terminal, each with a thread of its own. So a full or hung disk
doesn't hold the terminal back, nor the reverse, and neither holds the solver. A large backlog waits in a temporary file.

`LocalCluster` runs in other people's processes, where it must not adopt orphans. So the solver's processes are found by a mark in their
environment, and by session and descent for those that clear it. The supervisors use the mark to end the solver if the launcher is killed.

## Whom to signal

This section and the next two describe a design that [a simpler rule](launch-signals.md) has replaced.

The first idea was the whole process group, as a terminal does. Thinking it through gave three ways in which that loses the state:

- Under `mpiexec`, a wrapper shell that dies of the signal makes MPI kill every rank.
- In `python model.py | tee log`, `tee` dies, and the solver's next line raises.
- A pool of workers dies, and the save that needs it hangs. Release 8e7a9b2 didn't signal those, so this would have been new.

So a signal goes to the processes that have a handler for it, as `/proc/PID/status` shows. Shells count only if no other program does, since
bash installs handlers for `trap ... EXIT`, and then runs that trap and dies. If nothing handles it, everything gets it. Those passed over
get SIGTERM once the handlers have been gone for a second, so a loop in a script stops. A program that the script started in that second is
left to finish: it may be copying the checkpoint.

A tester broke that rule four ways within ten minutes. It passed over a job script's own trap, because MPICH handles SIGUSR1. It told only a script whose trap
was waiting for the solver. And telling *every* handler reached forked workers, which inherit the handler, and told a solver twice behind a wrapper that passes
the signal on. So now only the outermost handlers are told. A script that traps the signal is one, and so is its foreground command's handler; if that command has
none, it gets SIGTERM as it is. A background command is known by its input and the signals that it ignores (bugs 269 and 270).

What is still wrong: a solver with no handler, beside a helper that handles SIGTERM and stays, is never told. A second Ctrl-C kills both.

Scripts that are passed over are now paused, and told last: see [bug 271](bugs/bug-271-exit-trap-confuses-signals.md). Pausing traps and all Python drivers too [was tried, and undone](launch-turns.md).

## Why not a simpler rule

| Rule | What it breaks |
|---|---|
| Everybody at once, as a scheduler does | A wrapper that passes the signal on doubles it (bug 231), workers and `tee` die before the save (232), and Open MPI's launcher kills its ranks (191) |
| The command alone, as `kill` does | A plain script dies, and its solver is never told (124) |
| The innermost handlers alone | A script's trap never runs (227), and forked workers are told before their parent |

So the guesses about whom to tell stay. Whether somebody has been told already is observed instead: a signal stays pending for a process that is stopped or blocks it (bugs 353 and 355).

Scripts in bash, dash, zsh, ksh93 and tcsh were tried with `livesteer run`, as were Open MPI and one node of Slurm 22.05.8. Slurm ends a job as soon as its batch script dies, so a solver started
by a plain line of that script had no time to save, with or without Livesteer. After `exec` or `srun` it had.

## The exit status

MPICH ORs its ranks' statuses, and 143 | 1 is 143. Each rank now runs under a small `sh`, which turns 143 into 0 only if it has itself been
told of the SIGTERM. It also replaces `env`, which took a path with `=` for a variable.

## Roles under a scheduler

Having only the Slurm script shield its roles would have been simpler, but PBS and LSF jobs have the same race. So a supervised role serves
on after SIGTERM while it sees the simulation at work. It can't know whether the solver was signalled too, so the wait is bounded, by 25 s
against Slurm's usual 30. The script reads the site's own figure. Asking the gateway for its status was rejected: a thousand agents would
poll it just as the ranks close.

The first version let a gateway go once it heard no ranks. That failed with agents that weren't supervised and left first, since closing
ranks dial the gateway themselves.

Cost: stopping one supervised role of a live run with SIGTERM takes up to 25 s. SIGINT is as quick as before. Checked on Debian's Slurm
22.05.8, on one node. The log members' wait was not tried under Slurm.

## Every role waits for the last maps

A finished run's tracks and last records are in the nodes' shared memory until a gateway has fetched them, which begins up to 0.25 s after the end. Only `run`, `demo` and `tend` waited for that.
An agent that was started by hand and then told to end removed its node's folder, and the maps with it. A test that freezes the station while the solver ends, and then signals all roles, lost the map with both SIGTERM and SIGINT.

**The rule.** However a role is told to end, it first asks the gateways what only the nodes hold (`tree.Unsaved`), and serves on while there is any. It gives up once no gateway has been at work for 3 s, and after 120 s in any case.
It tells its supervisor that it is still of use, so a role that hangs is killed as soon as before. The rule also covers `LocalCluster.close`, and a launcher that is killed.

| Option | Why not |
|---|---|
| Each launcher waits, as three did | Roles that are started by hand have no launcher |
| Gateways send "all is saved" down the tree | A station would have to merge three gateways' words, and keep an earlier attempt's apart. Every run would carry that state |

Asking costs a connection from each agent to each gateway, so agents and stations ask only if the run has had a track, record or alarm.
