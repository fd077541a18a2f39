# A witness outside the run's folder

## The problem

[No file in a run's folder can show](one-home.md#what-no-file-can-show) that the whole folder is an older copy of itself, or that a token was revoked in a folder that is out of reach. Those proofs assume that nothing outside the folder has changed. But users have a home directory, and on a cluster most machines share it.

## The rule

`$XDG_STATE_HOME/livesteer`, by default in `~/.local/state`, holds one more mark for each gateway of each log, and an empty file for each token that `token revoke` has revoked. A gateway that starts heeds both. `adopt` removes the log's marks there.

| Case | Before | With a shared state folder |
|---|---|---|
| An older copy is put in the home's place | It acks from its older head | Refused until `adopt` |
| The old home was out of reach during `adopt` | Both go on | The one that lacks the other's records is refused at its next start |
| Two copies from before the first start | Both begin the run | The second is refused |
| A gateway with its own copy was down during `token revoke`, or a run starts from a snapshot | It takes the token | It refuses the token |

A successor that `tend` starts with an empty log meets the same mark as in the third row. That case has no test of its own.

## Choices

| Question | Options | Verdict |
|---|---|---|
| Does an ack wait for the witness? | Yes, as for the other marks | A home directory is usually on NFS. A mark may lag, so this one is written a second later, and at the end |
| Should a restore note the old log's end there? | Yes | Not done. A rehearsal in a container would close a live run that it never touched. So an old home that was out of reach during a restore still acks |
| Should `backup` heed it? | Yes | No. Backing up an older copy and restoring that is the way to go back. The restore [asks for `--accept-loss`](bugs/bug-2261-take-over-ignores-the-witness.md) |
| Should `token revoke` tell stations and agents, to pass it on? | Yes | Not built. The gateway would take the token until it had linked to them, and they forget as they end |
| Do tests have one? | One for the suite | No. Tests unpack one stored run many times, and a run that had one by accident failed four of them |
| | None, unless a test asks | Chosen. It would also hide faults in the other ways by which a revocation spreads |

To see what it refuses, I ran 234 tests of homes, moves, replacements, backups, take-overs and revocations with a state folder each, the seeded operator included. Only one changed: the expected failure of [bug 875](bugs/bug-875-untold-gateway-takes-a-revoked-token.md) passed.

## What it costs

One user can no longer go on with two adopted copies of one run, without `adopt` at each change. A branch is the way to do that.
Each log leaves a file of 2 KiB for each gateway, which nothing removes. The median ack took 1.15 and 1.24 ms before, and 1.41 and 1.14 ms after, in runs of 10 and 20,000 on a busy machine.
A start waits a second for a state folder that hangs, and then goes on without. Machines that share no state folder are as they were. So is a gateway that is killed within a second of its last ack, for those acks.
