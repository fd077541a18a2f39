# Fewer rules for moves and for `tend`

## The problem

Testers found nine bugs in the fixes of bugs 780 to 808. Most came from inferring a fact that nothing recorded, or from a special case that answered one finder's script.

## A move

**A restore that undoes nothing loses nothing.** If none of the commands that the backup lacks has applied, `init` takes them from the old log ([bug 809](bugs/bug-809-move-drops-commands-acked-after-the-backup.md)). The other options were weighed on paper.

| Option | Verdict |
|---|---|
| A backup of a dead run closes the log | No. A nightly backup would keep out the command that rescues the run |
| An option that makes the backup close it | No. The default would still lose commands |
| `init` refuses to drop any command without a person's word | No. Every restore after a lost disk would need that word, and would gain nothing |
| `init` keeps all that it can read | No. An older backup could no longer take the run back, as it can in cdf9a99a |
| `init` keeps them if none has applied | Chosen. The log says exactly whether one has |

The third was [added later](restores-lose-nothing-unasked.md), since a log that can't be read is often not lost.

**A checkpoint says which history it is of** ([bug 796](bugs/bug-796-checkpoint-of-another-history.md)). That replaced reading the folder's other logs, and comparing attempts' numbers.

### Who must speak

[The log's home](one-home.md) has since replaced the rules of this section.

After a lone gateway's move, a folder [can't know](bugs/bug-811-correcting-a-move-is-refused.md) whether it has been copied. I had hoped that a simpler rule would remove that refusal, and none can. Somebody has to say.

| Who | When | Verdict |
|---|---|---|
| Whoever copies the folder, or else the gateway refuses the copy | At every such move | No. It breaks a use that cdf9a99a documents |
| Whoever moves twice with no start between | Only then | Kept |

`replace` has a witness that `init` lacks, since the stations go on running. It uses them to let a mistyped host be corrected.

| Rule | Verdict |
|---|---|
| Any station that has not heard the successor vouches | Used first. It [lost 3 of 6 commands](bugs/bug-1312-frozen-station-vouches.md), and two more ways were found by reading |
| None does, so a correction needs `--gone` | On paper only. It is the smallest, but refuses the correction in the script of [bug 789](bugs/bug-789-interrupted-replace.md), which cdf9a99a allowed |
| All must vouch | Not enough. With no station, a gateway acks no command, as a trial showed. But by its code it still logs a budget, or a resume's skips |
| All must name the gateway that wrote this log, and a successor in a copy tells one before it starts | Used briefly. It [never started](bugs/bug-1492-successor-waits-for-lost-stations.md) if they were all lost |
| The same, but it starts, and only confirms nothing until then | Chosen. One and all overlap, [unless all were replaced in the copy](bugs/bug-1497-replaced-station-vouches.md). A station that has restarted names none, so one that refuses the call counts as told |

## `tend`

**A node is lost once it has been silent, with no step, for long enough.** Before, a node whose silence the steps had outlasted never counted again, and nor did any without `--restarts`. Each [waited for ever](bugs/bug-810-tend-waits-for-ever-for-a-lost-node.md).

A lost node and a cut one in a long step [look alike](bugs/bug-408-hung-survivors-block-a-resume.md), so the limit is the operator's word, given by `--lost-after`.

| Limit | Verdict |
|---|---|
| Always 5 s | It [killed a working run](bugs/bug-808-tend-kills-a-run-cut-off-from-steering.md). Kept only if the steps stop as the node falls silent, and there is a spare |
| A minute | It would end every run with steps of a minute, once a node was cut off |
| A multiple of the longest pause so far | One slow start would set it to hours |
| A minute, or 200 mean steps if that is longer | Chosen |

### Both MPIs

Two ranks ran under MPICH 5.0.3 and Open MPI 5.0.11, on one machine, once for each case. One aborted, was killed, or exited with 0 or 1 in mid-run, or exited with 0 or 7 before `MPI_Init`. Each time `tend` restarted once, and gave 0 after a clean end.
After SIGTERM or SIGINT to `tend`, the ranks finished under MPICH, and it gave 0. Under Open MPI they didn't print their last line, and it gave 1.
