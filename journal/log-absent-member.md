# The log: going on without a member that is lost for good

## Problem

A model that played an operator cut one of three hosts off, ended the job cleanly, and started it again on the other two. The run could neither resume nor export.
The lost host was silent, so the others had yet to remove it, and [two disks can't show that neither is an old copy](bug-38-two-members-cannot-reopen.md).

## Options

| Option | Verdict |
|---|---|
| Any two sound disks reopen the log, as in plain Raft | One restored disk and one that lagged then lose acked commands, with no error |
| Remove a silent member after 3 s, not 60 | It does nothing for three that stop together |
| The operator backs up from the stopped disks, and restores | Built too, since it works anywhere. But it needs a person |
| **The marks stand in for the absent member's report** | Chosen |

Every gateway writes its mark before each ack. In a folder that all hosts share, the marks are a fourth witness that doesn't go back with any member's disk.
So the furthest of a majority of sound disks restarts the log if it holds every marked record.

A member can't see whether its folder is shared. So each leaves a card there that holds its own inode's number, and the marks speak only for a member whose card is valid.
A folder that was copied to each host, or restored from a backup, has none.

## What it risks

Marks are not on the path of an ack: one that hangs is given up after 0.25 s, and a power cut may take the last second off. An ack is therefore lost if all of these come together:
it was on only two disks, one of those goes back, the other stays away, and no gateway's mark has it. That is [bug 620](bug-620-marks-that-lack-an-ack.md).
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

This now needs `LIVESTEER_NO_DISK_RESTORED=1` wherever the marks speak for an absent member; see [bug 620](bug-620-marks-that-lack-an-ack.md).
