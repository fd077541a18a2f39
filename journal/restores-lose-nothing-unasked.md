# A restore loses nothing unasked

## The problem

`init --resume --from` exited with 0 while it dropped [acked commands](bugs/bug-809-move-drops-commands-acked-after-the-backup.md), [records](bugs/bug-1126-restore-hides-sound-records.md) or [skips](bugs/bug-1301-restore-drops-later-skips.md). Often they were sound, on a disk that it couldn't read. A job script reads no warning, and once the restored run has gone on, the two histories can't be joined.

## The rule

A restore takes along all that is sure to be of the backup's own history. If anything else would be lost, or may be, it refuses until it is given `--accept-loss`.

| Since the backup | The log's rest | Newer records and tracks | Refused |
|---|---|---|---|
| No command has applied, been skipped or been revised | Taken | Taken | Only if those can't be read, and the backup lacks the attempt's end |
| One has | Left | Left | Yes |
| The log is gone, and its marks show more records but no command | Lost | Taken, for the attempts that the backup knows | Yes |
| A gateway was running or silent, and nothing here shows its log's end | Unknown | Unknown | Yes |

## The options

They were weighed on paper, but for the first two, which had been in use.

| Option | Verdict |
|---|---|
| Name the loss, and go on | No. That was the bug |
| Take every store if the marks show no further command | No. It gave two wrong answers, in bug 1126 |
| Take later skips along too | No. A checkpoint that was archived with the backup has applied the command, and would be refused for good |
| Take the records even if commands are dropped | No. An alarm whose firing is dropped could fire again from them before the resume, and a log with a new command refuses a newer checkpoint |
| Let `--gone` be the word | No. It says that a host won't ack again. It is often given for a host whose log is safe, and a live host can lose its disk |
| Refuse whenever the old folder is out of reach | No. Every move between sites would need the word, so it would mean nothing |
| Refuse on any sign that the run went on | Chosen |

[The earlier decision](moves-and-tending.md) guessed that a refusal would gain nothing after a lost disk. That is so, but `init` can't tell a lost disk from one that is mounted elsewhere, and the operator can.

## Two folders

The backup's folder and the one that `init` is given may both hold the run. It may have gone on in either.

| Option | Verdict |
|---|---|
| Read the one that it has moved to last | Used first. It lost records after a rehearsal |
| Read the one that has marks, and then go by the moves | Used next. It [lost 104 of 137 values](bugs/bug-1311-move-after-a-started-rehearsal.md) after a rehearsal whose roles were started |
| Read the one with the last attempt | On paper only. Each folder numbers its own attempts, so both can have a second |
| Read one, and refuse if the other has gone on | On paper only. It refuses moves that need lose nothing |
| Read both, the backup's first | Chosen. The second must continue what the first has added, or have run nothing, or else it is a loss. The finder's four cases lost nothing, and none was refused |

Only the backup's own log can show where that log ends. If no folder in reach has it, an earlier restore that had all of the backup has answered for that.

## Wrong guesses

- I took a folder's marks for proof of its log's end. A model, testing the rule, restored in a copy that had been made beside the live backup, and lost 5 of 8 commands. A copy that no gateway has used now proves nothing.
- I took a folder that holds the run for its newest. The same tester moved a run back to its first folder, and lost the second's commands. Two rules for choosing a folder [then failed too](#two-folders).
- I took any later record for a loss. `python -m faults.week` then had a sound move refused, since a closed run logs its refusals. If the backup is of a closed run, and the folder shows no later attempt or command, nothing is lost.

## What no rule can see

Take a backup of ended gateways to a site that can't read the old folder. Whether the old run is then started again or not, that site has the same bytes. `init` goes on there, and says with which command the log ends. So it does with a backup of format 4 or older, which doesn't say whether it was live.

## The cost

Going back to an older backup, which cdf9a99a did unasked, needs the option. So does a restore after a lost disk, unless the marks show that the backup is whole.
