# One set of flags says what a boundary must do

## The problem

`Commands` had eight predicates: `expecting`, `busy`, `may_use_objects`, `is_forced`, `is_repeating`, `needs_riders`, `has_only_passed` and `_may_run_first`. Each listed its own part of the same 13 facts, and `end_plainly` had a further list. Each named what *forbade* its shortcut, so a new duty was skipped by every list that nobody thought of.

## The design

`rank/commands/needs.py` names 16 flags. `Commands.needs` raises those of commands, and `Boundary._needs` adds five of its own. Each of seven shortcuts lists the flags that it can *handle*, so a new flag bars them all until it is added to a list.

Two lists are slightly stricter than the predicates were. An attempt that still has its first checks brings its objects up to date, and one that is about to be refused counts as having commands.

## The options

- **Keep the flags in a variable**, and update it wherever a fact changes. That would make the test one instruction. But a copy that can go stale is the kind of bug that was being removed, and the flags decide the width of a reduction, so a stale one hangs the job.
- **Work them out on demand** was chosen. An idle step looks only at the boundary's own five, since `_commanding` says that the commands have none. A rest can't use that, because ranks may differ in `_commanding`.
- **An `IntFlag`** reads better, but its operators run Python code. The flags are plain integers.

## Cost

With warm caches on one rank, a rest takes 5.3 µs where it took 4.1. That includes [the word that ends rests](bugs/bug-1711-alarms-action-waits-for-the-cadence.md). An idle step takes 6.2 µs where it took 5.7, with [the other change of that day](forgetting-in-one-place.md). A native step could keep the flags in one word, if each fact's owner set its own bit.
