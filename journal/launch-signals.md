# Each rank is signalled once, and no script is read

## The problem

`livesteer run -- bash job.sh` had to get SIGTERM to a solver exactly once, keep the script's next line from starting, and report whether the save had worked.
It read the script's traps, guessed which commands were in the foreground, parsed `timeout`'s options, and paused processes. About thirty bugs came of that, and
[a more general design](launch-turns.md) made worse ones. Eight were left: 361, 390, 394, 412, 424, 428, 514 and 515. Three of them gave two SIGTERMs, no save, and status 0.

## The rule

A rank announces itself to `livesteer run` as it attaches. It is refused unless only launchers stand between the two. Signals go to the ranks and to nothing else, and the status is theirs.
A script goes outside, where it can signal `livesteer run` as often as it likes.

| Option | Result |
|---|---|
| Go on guessing | Each patch had bred a bug |
| Allow scripts, and signal only the ranks | Breaks nobody at the start. But the next line runs after Ctrl-C, traps never run, an inner `timeout` still doubles the signal, and `solver; date` gives 0 after a failed save. Only a parent can read a status. Reasoned, not built |
| Refuse a list of shells, drivers and `timeout` | Perl, `make`, `xargs` and the rest would pass, with the same faults |
| **Allow a list of launchers, and let the user name more** | Chosen. An unknown program is refused, and the message gives the variable that admits it |

We first meant to admit any parent that runs the same executable, since Saltmarsh forks its ranks. But a driver with a process pool looks just the same.
So Saltmarsh says that it is a launcher, as any program may, in `LIVESTEER_LAUNCHERS`.

**Why the launcher decides, and not the rank.** A rank could look at its own ancestors. But `solver; date` would then hide the refusal behind status 0, and the launcher
would still have to find ranks by polling shared memory. With one exchange on a Unix socket the kernel names the process, and a refusal ends the job with status 2.
The same exchange shows separate copies: two processes under one `mpiexec` that each attach as a job of one.

## What we found on the way

**A scheduler's signal came twice under `--ranks`.** Nobody had tested a signal to a whole job with two ranks. MPICH's `mpiexec` passes on the SIGTERM that it gets, so each rank counted two, though `livesteer run` sent none.
Now `mpiexec` starts with SIGTERM and the warnings blocked, and a keeper unblocks them for each rank. Ranks count one under MPICH 5.0.2 and Open MPI 5.0.11, and under Slurm 22.05.8's `scancel` with MPICH.
A shell can't unblock a signal, so the keeper is a Python file where it was five lines of `sh`. It also reports each status, which `mpiexec` would merge.

**Status 0 for a solver that died of SIGTERM** had been deliberate. It saved nothing, and `livesteer run ... && touch finished` is now the usual form, so it gives 143.

**Scripts outside need clean streams.** `result=$(livesteer run ...)` got our own lines and the solver's errors too. Standard output is now the solver's alone, and its input is passed through.

The code went from 669 lines to 622, which is far less than the 400 that we had hoped to delete: the socket, the keeper and the checks on MPI are new. The tests lost 800 lines.
Each of 31 scripts is tried both ways, in `tests/launch/test_scripts.py`.

## Jobs that ran unsteered, or on fewer ranks

| Case | Now |
|---|---|
| A Slurm node's name is not its address | The script asks `scontrol`, and gives `init --addresses` |
| `sbatch --export=PATH,HOME` kept `LIVESTEER_DIR` from the steps | The script sets `SLURM_EXPORT_ENV=ALL` |
| The roles fail for any other reason, such as a taken port (bug 148) | `livesteer ready` ends the job before the simulation starts |
| mpi4py loads one MPI, and another's `mpiexec` is found | `run` asks mpi4py which library it loads. `attach` refuses a world of one in a job of several |

The first two were run on Slurm 22.05.8, with two nodes on one machine. Our first `ready` waited for every node to show in the status, and passed no real job: an agent isn't listed until a rank has attached. So each node checks its own agent.

## What no rule closes

- Under a signal to the whole job, the user's own `mpiexec` or `uv` may repeat it, as it would with no Livesteer. We can't block signals for it, since its ranks would inherit that. `--ranks` avoids it.
- A program that is wrongly named in `LIVESTEER_LAUNCHERS` can hide a status.
- A script around a program that never attaches can't be refused. It gets SIGTERM itself, and what it leaves behind gets one a second after it has ended.
- Nothing can hold a port between `init` and a role's start on another machine (bug 148).
