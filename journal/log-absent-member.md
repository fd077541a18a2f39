# The log: going on without a member that is lost for good

## Problem

A model that played an operator cut one of three hosts off, ended the job cleanly, and started it again on the other two. The run could neither resume nor export.
The lost host was silent, so the others had yet to remove it, and [two disks can't show that neither is an old copy](bugs/bug-38-two-members-cannot-reopen.md).

## Options

| Option | Verdict |
|---|---|
| Any two sound disks reopen the log, as in plain Raft | One restored disk and one that lagged then lose acked commands, with no error |
| Remove a silent member after 3 s, not 60 | It does nothing for three that stop together |
| The operator backs up from the stopped disks, and restores | Built too, since it works anywhere. But it needs a person |
| The marks stand in for the absent member's report | Built, found unsafe, and deleted. What follows describes it |
| **A member that is ended [seals its disk](#seals)** | Chosen |

Every gateway writes its mark before each ack. In a folder that all hosts share, the marks are a fourth witness that doesn't go back with any member's disk.
So the furthest of a majority of sound disks restarts the log if it holds every marked record.

A member can't see whether its folder is shared. So each leaves a card there that holds its own inode's number, and the marks speak only for a member whose card is valid.
A folder that was copied to each host, or restored from a backup, has none.

## What it risks

Marks are not on the path of an ack: one that hangs is given up after 0.25 s, and a power cut may take the last second off. An ack is therefore lost if all of these come together:
it was on only two disks, one of those goes back, the other stays away, and no gateway's mark has it. That is [bug 620](bugs/bug-620-marks-that-lack-an-ack.md).
Two changes narrow that. A mark is now synced at once if it hasn't been for a second. And disks that differ by more than one record wait 20 s for the third, not 2.
A member that returns with more than the log has keeps that disk. It says so only if the log lacks two records or more.

## What went wrong

A member that had waited 2 s restarted the log by the marks just as its partner was about to, as a witness. Nothing was lost, but two founders can wait for each other. A witness that has its backer now goes first.

The 2 s were first counted from the start of the wait. With a long log that was over before the disks had been read, so a founder that shut its port to start etcd was taken for lost, and a second member founded too. They now count from when the absent member was last heard.
A founder whose etcd takes over 2 s to start still gets a rival. In one trial with a delay of 3 s, the rival gave up within a second, and nothing was lost.

A member first left its card as it started. In a restored folder that made the old marks speak for it just as it came back, and a fault test saw another member restart the log without its last command. It now leaves the card once it joins or has founded.

## Replacing a member

The new member starts with the new list of addresses and a higher version. It writes that list to etcd, and only then removes whoever it leaves out. So the old host, should it return with the old list, can remove nobody.
Waiting members pass the list on in their reports, so a replacement also reopens a log that had no quorum. Pushing the list from the gateways was the other option, and fails in just that case.

## Seals

What two disks lack is proof that neither is an old copy. A member that has ended its own etcd can give that. It writes a checksum of its journal to the run's folder, and deletes it durably before it takes any further part.
Every ack was on two disks of three, so one of any two sealed disks has it. A live member that sees the other come back sealed stops and seals too. Nothing is added to an ack's path.

The hard part was not that proof but rival founders, since the absent member may only be cut off from one of the two. The marks' rule had timers and a check for that, and neither was strict.
Claims in the shared folder were strict on paper, but a folder that hung would have stopped every restart. So sealed disks use [the rules for a pair](log-two-voters.md) instead: both must name the same three voters, and the one that is behind backs one founder only.
A seeded test plays that with stale reports and each cut. The switch, the cards, both timers and the check for rivals are gone.

| Also weighed, on paper | Why not |
|---|---|
| A gateway's final mark vouches for killed members | The lost member's host has a gateway too, which leaves none. It would have passed our tests, whose one gateway ends cleanly, and helped no real run |
| An ack waits for all three disks, or else for a synced mark | It would close the case of kills. But it puts the shared folder in the path of every ack while a member is down |
| Inodes and file times show a restored disk | A snapshot restores them too |

So what is left is a member that is killed while the third is away and still a voter, and [bug 466](bugs/bug-466-pair-restarted-seconds-apart.md). Both are waits, and both have a test that is expected to fail.

## Ending two members during a partition

`python -m experiments.log_cut_and_ended FOLDER SEED 9` runs real members in network namespaces, with four clients that write through three gateways' logs. It cuts one member off, waits for more acks, ends two with SIGTERM, starts them again, and later mends the cut.
A seed tries each pair under each of three cuts. **Seeds 1 to 5 lost none of 17,392 acks in 45 rounds**, and in 24 of those commands were acked again before the cut was mended. No disk was rolled back, and all shared the run's folder.

Seeds 1 to 3 ran before packs were read from etcd's file, and mended each cut after 12 s, which was often too soon. Seeds 4 and 5 waited 30 s, on three busy cores:

| The member is cut off from | Rounds | Acks again while cut |
|---|---|---|
| Everybody | 6 | All, after 12 to 18 s |
| Both members, but no gateway | 6 | All, after 10 to 20 s |
| One member only | 6 | One, after 14 s |

Reopening is slow, probably because each round of reports waits 1 s for the silent member.

## One cut link

In the last row, the member in the middle saw all three stopped, and gave up its pair so that all could compare disks. The other two each waited for the one that they couldn't hear.

| Option | Verdict |
|---|---|
| Give a pair up only once all three say that they hear each other | It changes the rules of founding, and does nothing for killed members, which have no pair |
| Each report carries the last reports that its member heard | Those may be from an earlier life of the third, and the rules were shown safe only for fresh ones |
| **A waiting member relays the question** | Chosen. The answer is made between the question and its return, as if the network had routed it, so no rule changes |

A member asks through the others after 0.2 s, within the same 1 s, so a dead host makes no round longer.
With seeds 4 and 5, and `3 "from the next member"` for the last arguments, all six rounds acked again while cut, after 5.4 to 12.0 s. None of 3,202 acks was lost.
A running etcd relays nothing. So with five members, a joiner that can't reach the leader may still hold up the others for half a minute. That was read from the code, and not tried.

## Killed members need a person's word

The manual's cure for [bug 38](bugs/bug-38-two-members-cannot-reopen.md) was to replace the third, "as `tend` does". That could never work: a gateway had to log the replacement, and the log was closed.
Its test had written the new addresses by hand, and so passed.

`livesteer replace` and `livesteer spare --replace` now ask the members when no gateway can log the move. If the old one is unreachable, and all others are up, and those that have stopped have sound disks, they write the folder, as for a lone gateway.
The check of the disks keeps a second replacement from leaving two empty ones. The other members need no restart, and their disks may be local. `livesteer backup` also reads the two disks, where it can see them.
`test_one_command_reopens_a_log_whose_killed_members_wait_for_a_lost_one` runs both commands and then resumes.

`tend` doesn't do this. It knows only that a host is silent, so it would be the rule of bug 620 again: the silent host has the only copy of an ack if one killed member's disk has gone back. Its message names the command.

| Weighed again for kills, on paper | Why not |
|---|---|
| A member whose etcd alone was killed seals its disk | It is safe, but does nothing for a lost machine or a scheduler's SIGKILL, which take the member too |
| An unchanged boot id vouches for a killed member's disk | A file system can be rolled back with no reboot |
| Remove a silent member after 5 s, not 60 | It shortens this wait's window, and opens another: a member that was only frozen no longer votes when a second is lost |
