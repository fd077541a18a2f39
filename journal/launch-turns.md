# Running a script and its told solver by turns: tried, and undone

The launcher no longer does this. [Why it was undone](#why-it-was-undone) is at the end, and the rest describes the design as it was built.

Bugs 390, 412, 424 and 428 each came from a wrong guess about a script: whether a command is in its foreground, or whether it only waits.
In each, the harm came from the script while the solver saved. It sent a second SIGTERM, or saw the solver end and went on.

## The rule

Once the launcher has told a command, that command and its script don't run at the same time. Then neither guess can cut a save short or start a next line.

| Script | When it runs |
|---|---|
| A shell with no trap | After the command has ended, as before. The launcher empties its pipes |
| A shell with a trap | For a second while the command is held, and again after it has ended. A command in another process group can't be held, so there the trap only comes after |
| Python with no handler | In turns. At most every 50 ms, if a command is asleep, the commands are stopped and the driver runs until it sleeps too |

A command that is truly in the foreground loses nothing, since its script's trap waited for it anyway. Turns let a driver feed, read or answer its solver, and nothing has to know which it does.
Shells get none, because under `set -m` a stopped command looks like one that has ended.

This deleted the test of how a driver waits, and the detour through `timeout`. The guesses about *whom* to tell stay, and the code grew.

## Where it doesn't hold

- A shell with a trap that reads or feeds its command isn't paused. It would lose the output, or starve the command.
- A background command that the launcher leaves to a trap is held for only a second: see [bug 412](bugs/bug-412-timed-background-solver-told-twice.md).
- A driver has turns until its last told command has ended, so it can see an earlier one end.
- A script that is a rank of the user's own `mpiexec`, and has no trap, isn't paused, as before.

## Designs with no guess, and why not

These were reasoned through, and not built.

| Design | What it breaks |
|---|---|
| Tell only the ranks, by their ids | `trap 'touch STOP' TERM` around a solver that dies of SIGTERM saves today. So does a solver that is told before it attaches |
| Tell the innermost handlers, and all scripts afterwards | The same trap, if the solver's runtime catches SIGTERM only to abort |
| The library drops a second SIGTERM | A handler that resets the signal removes the guard. It takes a second signal from solvers that use it to hurry, and does nothing for drivers |
| Trace the job with `ptrace` as it ends | It would be exact: a tracer can drop a signal and keep a death from a parent. But hardened sites forbid it and a debugger excludes it, so today's code would stay as a fallback |
| Pause every driver outright | A solver that it feeds hangs, and so does a pool's worker |
| Pause a script with a trap at once | A background pipeline whose solver waits for the trap's file hangs |

We also looked for a true sign of the foreground. In dash, `wait` sleeps in another system call. In bash, the signal masks, the call and its options are the same either way.

## Cost

Behind a paused driver, on two shared cores, one run each:

| The save | Took | Alone |
|---|---|---|
| 3 s of computing | 3.0 s | 3 s |
| 1,000 naps of 2 ms | 2.2 s, or 2.7 s if the driver spins | 2.2 s |
| 10 MB printed to the driver | 8.7 s | Not measured |

A stop can cut a blocked write to a pipe short, as Ctrl-Z does. A driver with no handler no longer gets a second in which to write out what it has captured. Under a scheduler it never did.
A background command that looks like a foreground one, and saves only on an order that its trap gives late, now waits for good. Under `set -m` or behind `timeout`, any time is late.

In 180 endings of 12 kinds of driver, five at a time, every solver was told once and saved, and no next line began.

## Why it was undone

A model, trying to break it, found seven bugs, and the worst were worse than those that it had fixed.

| What we had assumed | What happened |
|---|---|
| A stop costs a solver only time | It cut a write to a pipe short, and 1 MB of 20 was saved with status 0 ([454](bugs/bug-454-save-to-a-pipe-cut.md)). A stopped group got SIGHUP when its driver ended ([463](bugs/bug-463-sighup-in-a-turn.md)) |
| A driver has one command | It reaped one that had failed, and the status was 0 ([455](bugs/bug-455-two-commands-under-a-driver.md)) |
| A solver that needs its driver sleeps | One that computed meanwhile hung ([461](bugs/bug-461-solver-awaits-paused-driver.md)), and no turn followed the last line of one that ended ([457](bugs/bug-457-driver-misses-last-output.md)) |
| A trap can as well run later | Its `kill` failed, or its order never came ([456](bugs/bug-456-delayed-trap-finds-no-solver.md)) |
| A rank's group with no leader has been told | It had not, and `run` never ended ([460](bugs/bug-460-leaderless-group-hangs-run.md)) |

The 180 endings had shown none of these. Each could have had a patch, but each earlier patch to the launcher had bred a bug, so we took the turns out.
Bugs 390, 412, 424 and 428 are as they were before, and [361](bugs/bug-361-second-sigterm-after-inner-timeout.md) has a narrower rule. The fixes of [442](bugs/bug-442-signal-by-name-comes-twice.md) and [443](bugs/bug-443-hold-is-out-of-step-with-the-trap.md) came with the turns, don't depend on them, and stay.
