# The log: what two voters of three may do without the other

## Problem

A restarted disk never votes, so three members often have only two voters: after a restart until the third has copied the log, and while one is away.
Every commit then needs both. If one of them stopped for good ([bug 420](bugs/bug-420-two-voters-after-a-restart.md)), or both restarted ([bug 38](bugs/bug-38-two-members-cannot-reopen.md)), commands waited though two members were up and had every ack.

Either of two voters has every ack, and may restart the log. The difficulty is that only one may, though they can't hear each other and any one disk may go back.

## Rules

| The two voters have | Who restarts the log | What keeps the other from doing so too |
|---|---|---|
| No learner, and one has kept running | That *witness*, once its partner waits | The partner has stopped |
| A learner | A witness that the learner backs, as their *arbiter* | It backs one, and its names die with its process |
| No learner, and both have stopped | The further of two disks that note the same *pair* | Each forgets its note, durably, before anybody else may found |

A witness or a note counts only if its write-ahead log has no later change of members. Each such change needs both voters, so two witnesses always agree on which rule holds.

The learner's name is its etcd id. If the third isn't a learner a second after the second has become a voter, the founder keeps its *seat*: a learner whose address holds a random name from the third's report.
Only then does the log open. A seat whose member is gone is removed like a voter, which gives the first rule back.

## Rejected

| Option | Why not |
|---|---|
| Open only with three voters | A loss in the same interval leaves the log closed for as long |
| A witness goes on with any waiting third | The third restarts with an empty disk, and goes on with the other witness too |
| Keep the partner's rule beside the arbiter's | One witness goes on with the arbiter and loses its disk. The other then takes it for a partner that has only stopped |
| Witnesses' rights that expire | A paused machine's clock may not run |
| The arbiter's name in a key | Two witnesses could differ on whether it had been deleted. For members, the check of the write-ahead log already rules that out |
| Keep the seat at once | It collides with the third's own request, which etcd then drops for 3 s |

## Cost

- The log opens once the third is a learner, or a second later.
- A learner that dies while copying is removed once its port has refused for 3 s, or after about 70 s of silence. Until then, a restart of either voter waits for its return.
- With two voters and no learner, only the founder opens the log.

## Evidence

`tests/log/test_member_pairs.py` runs each rule and each danger on real members. With the second and third rejected options built in, or the note not forgotten, its tests of those dangers failed.

A model's soak had two writers, and killed, ended, froze, restarted, wiped and rolled back members, with one harmed disk at most between recoveries. In three seeds of ten minutes there were about 600 actions, 34 harmed disks and 101 restarts of the log.
All 5,455 acked commands were at their indices, and the log came back after each round. Freezing stood in for a cut link. It ran on etcd 3.4.23, and the tests also on 3.4.16; 3.5 and 3.6 are untested.
