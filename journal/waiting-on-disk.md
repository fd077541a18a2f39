# Results wait on the nodes' disk

## The problem

Ranks never wait for a gateway, so what no gateway has stored must wait on the nodes. It waited in memory, behind four caps that each dropped the oldest item. A confirmed record or map was lost to any outage that was long enough, and to an agent's end within a short one.

## The rule

Only what a majority of the gateways have on their disks may leave a node. Whatever is overdue goes to `runs/RUN_ID/waiting/`, in the run's folder. If that disk has under 512 MiB free, new results are lost and named, and those on it stay. The reserve is twice a store's own, so a store on the same disk can always take what waits.

| Option for records | Why not |
|---|---|
| Write every answer to the disk | Hundreds of nodes would write to a shared file system at every step of a sound run |
| Write every answer to shared memory | It survives a killed agent, but costs a system call at each step and competes with frames. It still needs the disk for a long outage |
| Spill what the old caps evict, with no word from the gateways | Every sound run would write all its rows a second time |
| **Gateways say what they have, and agents spill what is 3 s overdue** | A killed agent loses its last few seconds |

We had rejected such a word before, as "a message for each node and step". It need not be that: one number for each attempt, once a second, passes down the tree with the other messages.
Memory still holds the last ten minutes of stored rows, for a gateway that lags or has lost its disk.

## A disk that hangs

A sound run never touches that folder once its agents have started. A mark in shared memory says that the disk holds something, and only then do agents list it. Writes run in a thread. A rank writes there only if shared memory has no room, and waits for a hung disk once, as for a checkpoint's share.
While the mark is there, an agent reads maps from the disk in its event loop, so a disk that hangs just then stalls that node's answers. We left that.

A wrong first draft removed empty folders there. That could take one from under a rank that was about to write.

## What it covers

[Rows](bugs/bug-1950-long-outage-loses-rows.md), [maps](bugs/bug-1951-nodes-evict-maps.md) and [large arrays](bugs/bug-947-a-large-array-holds-up-later-commands.md) use it. Only a gateway can finish a row or merge a map, so after a run that ended unheard, the roles must run once more before `livesteer.open` has those.
It has been run on one machine with a local disk, and not on a shared file system or at full size.
