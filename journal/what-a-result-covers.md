# What a stored result covers

Seven bugs had one cause. Queries pass one gate, `Confirmed`, but tracks, records and lists each decided for themselves what their stored results were good for, in five places. Each new path forgot a case. Models found the bugs, and every one had a failing test or script before this change.

## One test on the way out

`gateway/past/coverage.py` compares a result's attempt, step and index with the log, and says *whole*, *behind* or *of another past*. A gateway's held maps, its stored copies and its lists of orders all ask it. A series is read along the same lineage, and names its gaps.

The last map of a run that is over is also compared with the commands that were confirmed after it. If one of them may have changed an object, the map is refused without `last_kept`, and marked with it.

| Which commands count | Result |
|---|---|
| Only those for the tracked object | A handler or a reaction of any object can write any field. It misses [bug 1417](bugs/bug-1417-final-map-lacks-a-closing.md)'s test, whose command sets a parameter |
| All | A `forget` or a `pause` after the last step would spoil every final map |
| **All that ran on an object** | Chosen. A scheduled action counts by the step at which it ran, since its index is older than the map's |
| None, and fold the closing into the track | That step has been folded already, and a `duration` would count it twice. It does nothing for a resume that ends early |

A list shows the run as far as it has come, or as far as its reader has seen, if that is further. `alarms()` gets that by choosing among a name's orders by index, and it leaves out an entry that is being skipped. So it neither waits nor hides a live alarm, as the two earlier tries at [bug 1419](bugs/bug-1419-alarms-lists-a-forgotten-alarm.md) did.

## The log says where a past ends

A skip is now logged with the last attempt that had the command, and the first step that the command had changed (`Control.undoing`). Once the skip is saved, those attempts hold only for the steps before that one. Before, a resume worked this out from outcomes that the skip then erased ([bug 1415](bugs/bug-1415-second-resume-from-a-replays-checkpoint.md)), and a branch had a second rule of its own. A log of format 5 keeps its branch's one pair, which is read in the same way.

A command that `close()` applied came after its step's `publish`, so that step's rows stay. The first draft of the rule would have hidden them.

## Nothing is replaced or let go until it is stored

**Copies** of a track are named by order and attempt, so a start that is given up replaces nothing. Four are kept for each track. Final maps go first among those, with the last copy from before a checkpoint's shares were lost.

**Forgotten tracks.** A rank that lets one go leaves its share on its node, labelled with the order. The agent offers those until a gateway has stored them and says so ([bug 1405](bugs/bug-1405-large-tracks-forgotten-together.md)).

| Option | Against it |
|---|---|
| A gateway holds a `forget` back, as before | It can't pace another gateway or a resume, and it refused a sound `forget` while an agent was down |
| The ranks keep all until a ballot says that it is stored | Every checkpoint meanwhile carries up to 2 GB, and every ballot a word more |
| Write the share at each `forget` | Each `forget` would copy its track, though the ranks still hold it |
| **Write it when the ranks let go** | Chosen. A run that forgets under 33 small tracks never writes one |

A question to the nodes is complete when all ranks have answered, so a node that a resume had left out was never asked. Its agent now says that it holds an earlier attempt's maps, and answers as one more rank, numbered after the real ones. The stations' merging and the gateway's tally needed no new case.
Writing the shares into the run's folder was weighed: a rank would wait for a disk, and a folder that isn't shared would still leave them on that node. Asking every agent and waiting a fixed time would either delay every search or miss a slow node.

**Records.** An agent says which earlier attempts it holds, for which ranks, and up to which turn. It says so on each new link, whether it has ranks now or not. A gateway recalls an attempt once all its ranks are offered, and goes on until it has reached that turn. The recall that gave up after one second is gone ([bug 1416](bugs/bug-1416-left-out-node-is-not-recalled.md)). The gateway's store is the ack: it asks only for turns that it lacks.

An alarm can't wait for a node that may never come back. It waits two seconds after an outage for offers, and then counts the steps as missed. If they come later it is tested anew, and acts late.

**No gap is filled from another attempt.** Two resumes can have the same log and other values, as after a corrected input. One such fill gave a peak of 77 for a run whose peak was 1. `series(attempt=)` reads the abandoned attempt, and says which it is ([bug 1413](bugs/bug-1413-resume-hides-rows-that-were-shown.md)).

## What can still be lost

Each of these is named to the reader, as a gap or as an error.

- A node holds its answers for ten minutes or 64 MiB, in its agent's memory.
- A share that was left on a node is lost with that node's shared memory, and when 64 newer ones wait behind it. This takes a track that the ranks let go of before any gateway had stored it.
- Four starts from old checkpoints that each pass a track's `forget` push out the first attempt's final map.

## What it took

The plan was to delete about 200 lines and add 100. The source grew by about 330. The five deciders were short, and the offers of maps and of records are two new exchanges with the agents, where the old code gave up.

Reading the first version again showed two faults, which now have tests. An earlier track of the same name was served while the newer one's map still waited on the nodes. And a gateway didn't ask again if one rank was late to leave its share.

## A branch's record that lacked a step

A model had seen that in 2 of 15 trials, once at the first step after the checkpoint. Its solver and script are not known. We could not repeat it, and found no cause.

| Trial | Branches | With a gap |
|---|---|---|
| Real processes, one rank, with the first half of this change | 36 | 0 |
| The demo of f1502234, four ranks on two nodes, three records | 29 | 0 |
| The same with stations, all on one core | 9 | 0 |
| The simulator at f1502234, in random shapes | 120 | 0 |

All of those solvers save after `publish`. One that saved before it got [bug 1414](bugs/bug-1414-early-checkpoint-shifts-records.md), which moves a record with `every` by a step from the checkpoint on, and so looks like this. The budget also leaves out a record's steps on a busy host, and names them as a gap.

## What a tester found

A model that had not written the change tested it on real processes at the default budget, and in the simulator. Each fix has a test that failed without it.

| Find | Kind | What it takes | Cause | From this change? |
|---|---|---|---|---|
| A forgotten track's stored map lacked its last steps, up to 44 of them, and looked whole for good | Wrong answer | The job dies just after a `forget`, and is resumed from before it while a gateway is fetching the map | The fetch went on with the new attempt's ranks, and labelled their unfinished track with the old attempt's order. A fetch now belongs to the attempt that listed the order | No. f1502234 fails the same test |
| Final maps that waited on a node were removed from it | Loss, named | Its agent is stopped in good order, and the ranks end before it is back | Whoever left a node's folder last removed it. The folder now stays while it holds such a map, until a later run sweeps it | Partly. The old `forget` would have been refused |
| The status listed nothing unsaved while a final map was only on the nodes, so `livesteer run` would exit with 0 and remove it | Loss, silent | The ranks let a track go and end while a gateway's question about offers is slow or fails | Only known offers counted. An unanswered question now counts too | Yes |
| `series(attempt=0)` dropped the client's connection again and again until its timeout | Bad input | A mistake | The client sent a number that the message's type forbids. It now refuses it | `order=0` did the same before |
| Two messages misled: "lacks it lacks the confirmed command", and "the status says why" of a map that the status didn't list | Wording | Plain use | | Yes |

The first find came from a new seeded test, `tests/tracks/test_forgotten_among_faults.py`, in at least 6 of its first 60 seeds. The older random test checked that each reply was true of its own step, and such a map is. The new one also demands the step before the `forget`, and makes the ranks let go, so that the stored map is the one that is read.
A map that f1502234 cut short in this way stays so. Its `step` shows that, but no reader can tell it from that of a solver which leaves steps unpublished.

| What held | Trials |
|---|---|
| Simulator: every forgotten track is exact after kills and resumes | 100 seeds, after the fixes |
| The same with freezes, cuts, clean ends and readers in mid-run, and then read from the gateways alone | 80 seeds |
| Simulator: a record has no gap, and an alarm no missed step, after outages and resumes on random nodes | 80 seeds. With agents frozen for long, 53 had named gaps, as the manual says |
| Real: 40 tracks forgotten while an agent is down, then a resume, a restart of all gateways or the run's end | 5 runs, with one gateway or three |
| Real: three attempts on different nodes while both stations are down, once with a late node | 2 runs, with no gap in the end |
| Real: a command that `close()` applied, a resume that ends early, a skip, and `series(attempt=)` | 2 runs, with one gateway and three |
| Real: `livesteer run` exits with 0 and leaves whole maps, with a user who steers to the end, 64 tracks forgotten at the end, or two of 9 million samples | 6 runs |
| Real: a run that f1502234 stored, read and then resumed three times | 2 runs |

The stated limit is real. A resume that left out the node whose agent was down raised for the maps that the ranks had let go, and read the others exactly. The status did not list an earlier attempt's map, so the run counted as saved without it. It now lists one from the offers of the nodes that are left, unless the ranks have that track again or another attempt's final map is stored. Such a run counts as saved only once a resume has that node again.
Such a node is now asked too, as described above.

**The branch's lacking step** has a likely cause now. Each trial branched a live run from its newest checkpoint, with records of every step, every third step and by time.

| Checkpoint | Branches that lacked a step, at f1502234 | Now |
|---|---|---|
| Between `apply` and `publish` | 5 of 5 | 0 of 5 |
| After `publish`, with steps of 20 ms or 4 ms | 0 of 10 | 0 of 10 |

In all five, the record of every third step lacked its due steps from the checkpoint on, and listed no gap. That is bug 1414. The first report's script is lost, so we can't prove that it was the same.

**An action after its alarm's `forget`.** A checker of records once flagged that in a resume with skips. The code is right: the limit was passed while the alarm was in force, and a live run would have acted in time. To drop the action would make the result depend on a gateway's delay. `tests/past/test_what_ifs.py` demands it of resumes. The manual said so only of branches, and now says it of resumes too.
A load with many alarms and no pause between steps brought five such actions. Each was on a true value, at least ten steps before its `forget`, and a model of the solver that ran them matched all 1,444 steps.
