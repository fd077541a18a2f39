# What-ifs in one call, and one way to change the past

## The problem

A scientist who wanted the run without a levee, or with it built earlier, needed three tries. A branch could only remove commands, had no end, lost its maps to the budget, and needed the run's folder and a checkpoint that the user had found.
A resume could also edit the run in place, with `skip`, `revise` and `keep`. That mix with monitors and restores was behind 35 of the newest bugs.

## What was decided

- **Only a branch changes the past.** A resume refuses `skip` and `revise`, and `keep` is gone. So are skips that were saved only once an attempt came to them, and firings that overtook logged commands in a plain resume.
  A replay keeps `skip` and `revise`, since it stores nothing, and logs of formats 1 to 3 need them. It uses the branch's own function.
- **A branch's log is its parent's, cut after the last inherited entry, and one more record.** Indices and hashes stay, so the parent's checkpoints fit, and a handler that uses `steering.index` repeats.
- **A take-over keeps the run's id.** Clients, tokens and the `Livesteer-Run` header all check the id, and would each have needed a rule for a successor. It begins a new epoch, as a restore does, but names from the last epoch stay valid, since no command is lost.
- **Inherited outcomes may change until the branch has applied a command of its own.** Before, they could change in every later resume of a branch.
- **The ranks stand by themselves.** The end is in the script that rank 0 fetches, and no pause is logged, so no gateway has to be on time.

## The design that lost: logging the rest anew

The plan was to copy the log up to the first change, log the later commands anew at their old steps, and delete all running out of turn. It was worked through on paper, and not built.
Inherited commands must keep their indices and their steps. An addition at step 150 then has a higher index than an inherited command of step 800, so one of the two must run away from its place in the log.

| Runs out of turn | How many | What else it needs |
|---|---|---|
| The inherited commands, as schedules do | All after the first change | Each checkpoint holds them all, and each node their arrays. A reply's `index` would name commands that have not run, which breaks `based_on` |
| The additions and the new firings | At most 1,000, and 256 alarms | The mechanism that stored runs with such firings need anyway |

So one mechanism stays, in `rank/commands/out_of_turn.py`, and only branches use it. An addition needs no mark in a checkpoint: it has run if its step is not after the checkpoint's.

## What it cost

The aim was less code than in f1502234, and that was missed: 1,856 lines became 2,883. Without the two rows that are wholly new, it is 2,187.
These are whole files, comments included. They leave out what resumes and branches add to files with another job, such as `rank/commands/commands`, `log/records` and `gateway/past/alarms`.

| Job | Files on either side | At f1502234 | Now |
|---|---|---|---|
| Beginning an attempt, and replays | `log/resume`, `log/script`, `rank/log/opening` | 928 | 920 |
| Repeating commands | `rank/log/repeats`, `rank/log/revisions`, `rank/log/sender`, `rank/log/deletions`, `rank/log/takeover`, `rank/commands/outcomes` | 538 | 562 |
| Skips, firings and additions | `log/firings`, `log/branch`, `rank/commands/firings`, `rank/commands/out_of_turn` | 146 | 331 |
| Making a branch's folder | `launch/branching`, `launch/checkpoints` | 211 | 272 |
| The shell command | Part of `cli/backup`, and now `cli/branch` | 33 | 102 |
| New: branching through a connection, `start`, and `save` | `client/branches`, `front/backup`, `launch/what_if`, `rank/commands/saves` | 0 | 471 |
| New: [comparing the problem](same-problem.md) | `rank/commands/problem`, `rank/objects/sketch` | 0 | 225 |

A last search found nothing of size to delete. Every function in the first rows has a caller, and no five lines of logic are repeated. What edits in place have left behind (`skipping`, `undoing`, `kept` and the old closings) is what opens stored logs.
Making a branch's log took over the work of the firings' files and added ends and additions, and running out of turn stayed, for the reason above.

## Wrong guesses

- With `until_time`, the parent's recorded past was first cut at the checkpoint. The seeded test showed that a series then loses all its steps before a checkpoint that the log doesn't list. Nothing is cut now, and the first attempt's origin does that work.
- The log was first cut after the last command that had applied by the end. But a checkpoint can hold later entries that were passed early, such as skipped ones, and the gateway then took its log for an old copy.
- Pickling a BMI model failed on Landlab, whose wrapper class is made inside a function. The class is now left to the loader. Pickling also turns a NumPy view into a copy, so views are saved as views.

## What is left

- Records and alarms take the step at which a branch stands only once it goes on, as in any pause.
- A branch copies all of its parent's records, though it needs only those up to its checkpoint.
- A take-over needs the parent's roles to have ended. Fencing live gateways would need every copy of the folder to be in reach.
