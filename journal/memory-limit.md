# Copies within the job's memory limit

Linux charges pages of `/dev/shm` to the job's control group. At the limit it kills a process, and gives no `ENOSPC`. Ranks asked only whether the file system had room.
With 128 MiB of private fields and a mock group that had 64 MiB left, steering took 265 MiB before any query. It now takes 1 MiB there.
Every limit in this entry was made up. No real control group was set, so no kill was seen or avoided. The code is `frames/room.py`.

## How much to leave

| Option | Why not |
|---|---|
| Take whatever fits | A solver's temporaries are freed at a boundary, which is just when steering looks. Its next step would be killed |
| At most half of the spare memory | The folder also holds the solver's own shared arrays. One that has 70% of its limit there would be refused everything |
| Leave a tenth of the limit | A job that fills 95% of 256 GB would lose gathers of a 12 MB field |
| **A tenth, or four times the folder's size if that is less** | Chosen |

The file cache counts as free, its active part too. Otherwise a job that reads its checkpoints back would look full. The machine is one more limit beside the groups.

## Counting a node's ranks together

All ranks allocate at one boundary, so each would see the same free memory. A lock would make a rank wait for a frozen agent. Multiplying by the number of ranks would refuse a run in which one rank holds most of the data.
So each leaves an empty file of the size that it wants, and then sums all such claims. Two that meet may both be refused, which costs nothing, since a frame needs every rank.

A look took 0.6 ms on a busy machine, and was [later cut to a quarter](cost-of-the-rules.md). It is made only when a buffer grows by over 256 KiB, and every 2 s by a rank that holds such buffers. After a refusal, a rank doesn't look again for 2 s.

## What gives way

1. **With room for one frame,** the newest overwrites the older. Our first version only refused, and so would have kept the run's first step for ever, with no gathers and no last step.
2. **With room for none,** the ranks answer queries between steps, as when `/dev/shm` is full. Commands apply, gathers fail, and the status names the limit.
3. **If under half of the margin is left,** as when a mesh grows, the ranks give up their frames.
4. **Uploads and tracks' snapshots** need only a fortieth of the limit, or their own size if that is less. A refused one leaves its claim, so the ranks give up their frames, and it fits at the next try. A snapshot's own rank does both at once.

## What is not covered

- A solver that takes more than the margin within one step, or within 2 s, can still be killed where it would have lived unsteered.
- Copies of static fields, and buffers that a gather has pinned, are not given up.
- Steering's private memory is not counted ahead: a track's tiles, a write's undo copy, and the roles themselves.
- An upload that never fits holds up later commands, and the status says why. The run's end [leaves it out](bugs/bug-1925-end-broadcasts-without-room.md). A resume broadcasts it with no such check, so skip that command.

## What a tester found

A model that had not written the change ran two real ranks under a made-up limit of 1,000 MiB. This change caused all four finds, and each now has a test.

| Find | Kind, and what it takes | Cause | Now |
|---|---|---|---|
| A track's final map was lost, and `livesteer run` exited with 1 and no cause | A loss. 55 MiB were left, and the frames held about 100 | A refused request relied on a next try, and the run's end has none | The rank gives up its frames and tries again at once. If that fails too, it logs the cause |
| A request of 1 MiB was refused with 4 MiB left, and an upload would have held up all later commands | Ordinary use refused. The solver's own shared arrays take the job to 98% | The request's margin grew with the whole folder | It grows with the requests alone |
| A group full of cached inodes had no room | Ordinary use refused. A job with very many files, under cgroup v2 | `slab_reclaimable` counted as used | It counts as free. Version 1 has no such figure |
| An error in the look at the limit was raised to the solver | It ends the job. The solver has no descriptor left | Nothing caught it | That look is passed over |

The last three were found by reading, and shown with mocks. A snapshot can still be refused if it needs other ranks' frames too, and those have not yet given way.

Three seeded runs moved the limit 22 times each, with private, lent and edited arrays. No reply or gather was wrong, and no write was lost or repeated. Gathers failed only for lack of room.
An upload that fitted only without the frames applied after 5 s. A group that is full of active or inactive file cache has room, and a look at the real limits took 0.5 ms.
