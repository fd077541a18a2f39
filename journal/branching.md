# Branches: a new run on a copy of the log

## Problem

A model that played a flood researcher could not undo a wrong `add`: subtracting it left 69,000 m³ in a dry town. Stopping the run replaced Saltmarsh's only checkpoint, after which `skip` was refused.
Two what-ifs took four tries, by hand, and had the same run id.

## Choices

A branch is [a restore](log-restoring.md) into another folder. The rejected ways were weighed on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Hashes start from the run's id, and checkpoints hold both. How can a branch have its own? | The log keeps the first run's id as its *origin*. All that names or admits a process uses the new id | Hashing the log anew, which means rewriting a checkpoint inside a solver's own file |
| What stops a branch's backup from being restored over its parent? | The log names its branch | The folder alone, which a backup leaves behind |
| Where do skips live? | In the branch's log, from the start | In the solver's options, where one forgotten start would bring the command back |
| May later commands end otherwise? | Yes, all those inherited, if any is skipped | Stopping at each, as a resume does. A different outcome is what a what-if is for |
| The checkpoint | Copied, before the log is | Linked, which a solver that saves in place would spoil |

Saltmarsh counts regular checkpoints and those of clean ends apart. With one count, a few stops in a row would push out all that came before the mistake.
