# Why the source grew while its rules got simpler

The aim of 0.3.0 was to end every known loss and wrong answer, and to leave `src/` no larger than at f1502234, apart from the checking mode. **That second aim was missed by about 2,300 lines,** or 2.6%. A search for waste afterwards found 38 lines. To get back to the old size, a feature has to go.

Counts include comments and blank lines. They were taken with `git diff --numstat f1502234 -- src` when `src/livesteer` had about 88,000 lines. It grew by 10,000 more before the release, and [a second search](second-pruning.md) has the later count.

## Where the lines went

| Package | Added | Removed | Net |
|---|---|---|---|
| `log` | 563 | 125 | +438 |
| `commands` | 381 | 46 | +335 |
| `console`, `front` | 511 | 206 | +305 |
| `gateway` | 503 | 258 | +245 |
| `rank`, without `checking` | 1,014 | 767 | +247 |
| `frames` | 218 | 58 | +160 |
| `model` | 171 | 22 | +149 |
| `embed` | 135 | 39 | +96 |
| `tracks` | 116 | 24 | +92 |
| `agent` | 136 | 58 | +78 |
| The rest | 418 | 270 | +148 |
| **All of those** | **4,166** | **1,873** | **+2,293** |
| `rank/checking` | 774 | 0 | +774 |

Only two parts shrank by much: `rank/commands` by 192 lines, and `launch` by 38.

## Estimates against measurements

Each measurement sums the commits of one change. A few commits served two changes, so the rows are approximate.

| Change | Estimated | Measured | Why they differ |
|---|---|---|---|
| [A lone log has one home](one-home.md) | -190 | +340 | The prototype had no `adopt`, kept the handover outside the log, and didn't fence a living gateway. Most of the old checks stayed, since they also guard tokens, etcd and logs that have no home yet |
| [What a result covers](what-a-result-covers.md) | -100 | +344 | The five tests that became one were short. Keeping maps and records until they are stored took two new exchanges with the agents, where the old code gave up |
| [Confirmed actions run](confirmed-actions-run.md) | Up to -153 | -107 | Admission now has to price actions and refuse schedules |
| [Steps and checkpoints](steps-and-checkpoints.md) | +6, and -300 later | +171 | The six lines were an error that would have ended sound jobs, so `publish` completes the checkpoint instead. Stored checkpoints need all but 60 of the 300 |
| [One way through a setter](one-way-through-a-setter.md) | -45 | +81 | The prototype lacked the `editing` block. The array that notes assignments was deleted, and came back because format 5 can't be replayed without it. JAX's shardings are in this count |
| [Fewer options](fewer-options.md) | About -430 | +11 | Dropping `per_step` and the series' shared clock saved 62. Another 300 were to come from never repeating commands of formats 1 to 3. Stored runs must open whole, so that code stayed, and refusing the two inexact kinds added 55 |
| Exceptions in C++ callbacks | None | +81 | |
| **Those seven** | **About -900** | **+921** | |

The estimate did not cover these at all. They are new guards, with little old code to replace.

| Change | Measured |
|---|---|
| [The console loses nothing](console-loses-nothing.md), with sign-out and series of points | +444 |
| [Thin writes](thin-writes.md), and gathers that are put back | +417 |
| Refusing other releases | +204 |
| [Memory limits](memory-limit.md), and [a job's surroundings](jobs-and-sites.md) | +192 |
| [Registered memory](registered-memory.md) | +76 |
| The checking mode's hooks outside its package | +44 |
| Tokens of another run, and dated time axes | +33 |

Three mistakes recur, and the next estimate should allow for them:

1. **A prototype measures the easy cases.** The home's had 50 new lines. The module that passed the seeded trials has 353.
2. **A rule that is replaced stays if stored data was made under it.** A change to what a command means adds a format's rules, and removes none.
3. **Ending a loss adds code wherever the old code gave up.** Only changes that took a choice away from the system made it smaller.

## The search for waste

I expected a few hundred lines of dead or repeated code after so many parallel changes. That guess was wrong.

| Search | What it found |
|---|---|
| Vulture | About 80 names. Nearly all are read by the C code, named in text, called by a library, or public |
| Members that are never read, by the types that mypy infers | One attribute, and a few counters that tests and benchmarks read |
| Functions never used, arguments never passed, and fields never set | One function that only a test called. Most other hits are public, or are decoded from messages |
| Runs of five equal or like lines | 66 pairs, mostly signatures, imports and lists of fields. One was logic worth merging |
| Functions with like bodies, whatever their names | One more |
| The console's names, styles and runs of three lines | Nothing |
| Code that serves only old programs | Nothing but the refusals that name a cure. The stub of `vouch_for_writes` had already gone |

So these went, with no change in behaviour:

- Separate decoders of commands in the gateway, the log and the wire. They now use `codec.decode_command`.
- A second way to sync a file, and a second way to print or save a reply.
- `views.batch.keys`, that module's list of exports, and an unread attribute of an export's target.

These look like waste, and stayed:

| What | Lines | Why |
|---|---|---|
| The blocking client repeats the asyncio client's signatures and docstrings | About 300 | Editors and type checkers read them. Wrappers that are made at import would hide them |
| The command line in `log/member.py` | About 30 | The log's fault tests start members through it. Moving it into the tests would save nothing |
| Sharing keys, in `wire/tls.py` and `wire/sealed.py` | 7 | One uses a socket and the other a buffer, so a common function would be as long |

I ran no coverage tool, so a branch that no input can reach may remain inside a function that is used.

## The larger deletions that remain

None was built. The first three are today's sizes of whole folders or files. The others are estimates, of the kind that proved too hopeful above.

| Deletion | Lines | What users would lose |
|---|---|---|
| Move Saltmarsh to a package of its own | 3,818 | `livesteer demo` needs a second install. Nothing gets simpler |
| Drop the C and Fortran interface (`embed`) | 3,086 | Steering compiled solvers |
| Drop the BMI runner | 586 | Steering a BMI model with no code |
| One logged monitor in place of records, alarms and tracks | About 1,900 | A reused name no longer finds earlier ones by step. The store needs a migration |
| Restart etcd's members normally, and only detect a rollback | About 1,300 | Unattended recovery from a disk that was rolled back ([log-members](log-members.md)) |
| One account in place of the budget's regulators | About 1,100 | Some queries that are served near the limit |
| Make every edit of a run's past a branch | About 900 | `skip`, `keep` and `revise` in place. Stored runs still need much of this code |
| Have callers name a file's columns and units | About 800 | Reading a logger's file with no options |
| Apply nothing in a `close()` that had no `last` | About 250 | Late commands wait for a resume, which weakens the promise that an acked command is applied |

The best candidates are etcd's repair and the guessing at files, since they decide what a person could say. Together they would come close to the 2,300 lines. Each takes away a documented feature, so it needs a release that announces it.
