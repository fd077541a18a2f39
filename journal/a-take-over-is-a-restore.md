# A take-over is a restore

## The problem

Release 0.3.0 had two ways to succeed a run. A restore ended the old log. A take-over only wrote a note, which `attach` and later take-overs read, and no gateway, backup or revocation did. A model that tested the operator's tools showed ten faults from that one cause, and a duty that only the restore forgot. They are [bug 1800](bugs/bug-1800-take-over-leaves-its-parent-open.md) to bug 1805.

## The rule

Both tools fill their new folder inside `launch/succession.py`'s `succeeding`. Both find the old folders, weigh what would be lost (`Remains`) and move the tokens by the same code. A take-over differs only in that it branches the log before it begins the epoch, and keeps the hosts.

1. Each old folder gets a note, the *beginning*, and its log is taken from any gateway.
2. The new folder is filled. Writing its `cluster.json` is the one moment at which the run moves.
3. Each old log is ended for good, each old folder learns of the next attempt, and the beginnings are removed.

## Choices

The options that lost were weighed on paper.

| Question | Options | Verdict |
|---|---|---|
| When is the old log closed? | After the new folder is whole, as a restore did | A kill between the two leaves two folders that both ack |
| | For good, before the new folder is filled | A refusal or a kill then needs `adopt`, and a copy and its home can't both be put back |
| | First by a note, and for good afterwards | Chosen. Undoing is the removal of a file |
| How is a killed tool told from a successor that has been moved away? | The named folder has no `cluster.json` | That is true of both. Running the tool again would drop all that the moved folder has acked |
| | The beginning is still there | Chosen |
| What does the old folder's gateway do? | It refuses its log, as after a restore | The finder's sketch did that, and the parent's history could no longer be read |
| | It opens the log, and refuses every request that would write | Chosen, for restores too. The new run has the same tokens, so a client that reaches the old gateway reads a history that ends early. The status says why |
| Gateways on their own disks | Take several `--data` | That serves one machine only |
| | Read the places that the marks name, and take a backup with `--from` | Chosen |
| A lost array of a command that is not skipped | Go on, since the checkpoint may be later | The array may only be out of reach, so it counts as a loss, and needs `--accept-loss` |

## What went wrong on the way

- I first entered the context manager through click's `with_resource`. Older releases of click, which we allow, may close such a resource with no exception, and a refused restore would then have ended the old log. It is a plain `with` now.
- `--gone` made the finder's script pass, but the branch could not start: it has its parent's hosts, and a new etcd needs all its members. Moving it from its own seed asked for `--accept-loss`, since the seed named the parent as its source. A branch's seed now forgets its source, and the tool prints the line to run. With one of three hosts and its disk lost, and the other disks out of reach, a take-over from a backup and that move kept the commands and the record.
- A restore followed an ended log for one hop only, and compared generations, which a run of `livesteer run` lacks. It now follows the whole chain.
- I gave the [seeded operator](one-home.md#what-the-seeded-operator-found) a take-over as one more move. One seed of 400 then had a backup succeed with no commands, and led to three mistakes of mine. A refused take-over left its note in a copy, since it took the home's note for an earlier one. A gateway in that closed folder made an empty log. And any beginning excused a home that was out of reach, where it should excuse only an end. Each has a test now.
- That operator also forked the run in two seeds of 150, by copying a branch to machines that share nothing before its first start. That is [the limit which any new folder has](one-home.md#what-no-file-can-show), so it now starts each branch at once, as it does after `init`.

## What it costs

Three take-overs in a row, on a busy machine, took 0.46 to 0.59 s before and 0.48 to 0.55 s after with 10 commands. With 20,000 they took 2.9 to 3.4 s, and 2.6 to 2.8 s.
A restore that is killed now leaves the old folder closed until it is run again, or `adopt` is. A solver in the parent is now refused by the parent's gateway, so with none running it waits a minute and says that none answers.
A kill after the last beginning has been removed can't be told from success. If the new folder is then removed, the parent needs `adopt`.
