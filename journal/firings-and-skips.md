# Firings and skips

An alarm's firing is a result, and is logged as a command. After a skip, nothing can tell whether its cause is gone.
The first fix of [bug 761](bugs/bug-761-resume-repeats-a-firing-with-no-cause.md) had every resume with `skip` drop the later firings, and test their alarms anew.
Testers, all models, traced five bugs to that: 972, 1076, 1079, 1080 and 1081. In the worst, an unrelated skip and an agent's restart left a pond at 34.5 m, not 6.5, for good.

The options were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Mend each bug | Testing anew needs values that an outage can lose. So bug 1081 has no such cure |
| Repeat the firing unless a gateway has shown in time that it has no cause | An action follows its alarm by two steps, and ranks never wait. The result would depend on a race |
| Undo the fix for resumes | A gate is shut with no cause, and nothing says so |
| Refuse until each firing is in `skip` or `revise` | Messages advise a range in `revise`, which would keep a firing unseen |
| Refuse until each is in `skip` or `keep` | Chosen. It costs one argument and a second launch |

**The rule** is in `log/firings.py`, for resumes, replays and branches alike. A firing is in doubt if a skipped command had changed the run by its step.
A branch is a copy, so it drops those and tests anew. A resume changes the run itself, so it drops or repeats an action only when told to.
It need not be told of a firing with no action, or of one whose alarm is skipped.

**New firings among repeated steps.** Gateways used to guess that a run was a what-if from its ever having had a skip, and that a `forget` was an earlier attempt's from when they had started.
The log now keeps one index, `reopened`: its head at the newest skip or branch.

| The alarm | Its new firing |
|---|---|
| Reopened, with a logged `forget`, and passed before the first step that a skip changed | Waits its turn, and is rejected ([bug 1408](bugs/bug-1408-what-if-changes-the-past-before-its-skip.md)) |
| Otherwise reopened | Runs ahead. It outlives a logged `forget` if a live run's would have been in time |
| Reopened, but a firing as early had come too late for its `forget` | Waits its turn, and is rejected again |
| Not reopened, with a logged `forget` | Waits its turn, and is rejected. So a plain resume adds no action |
| Not reopened, and still in force | Runs ahead if it would wait over ten steps |

None runs ahead of a command that was confirmed since the newest skip, and could end otherwise for it ([bug 1403](bugs/bug-1403-late-firing-breaks-every-resume.md)).

Letting every firing of a resume run ahead was weighed. A stopped alarm that was forgotten and ordered anew, as its message advises, would then act beside its successor.

**The check.** `tests/past/test_changed_pasts.py` draws alarms, forgets, resumes, skips, branches, restores and outages, and compares each alarm with the pond's closed form. It passed 70 seeds.
Its own first mistake was to expect a firing to stand when its alarm was skipped.
