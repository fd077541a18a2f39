# Where a rank's extra memory is

`python -m experiments.speed.memory [PATCHES A RANK]`, lent frames and steps of about 100 ms. Copies of one field over the
bare run, as means over 25 s of one run each:

| Patches a rank | No commands | 4 a second | The same two, with buffers' short tails in small pages |
|---|---|---|---|
| 2,000 (a field is 16.4 MB) | 7.1 | 9.3 | 7.1 and 8.9 |
| 488 (4.0 MB) | 13.5 | 16.4 | 7.0 and 8.8 |

The first figure is three third buffers (3.5), a spare each for `bed` and `inflow` (2.3), unused rows and rounding in the
other eight buffers (0.7), and the library itself (0.6). Commands add a second spare to both static fields. At 488 patches,
rounding each 4.5 MB buffer up to three huge pages cost as much as all the rest.

## Writing regrids in place

A regrid could skip the copy by writing only to rows that no kept frame names. We counted what that needs before building
it. Over 240 steps of Desk, a regrid wrote 9% of a rank's rows (12% at p90), and 11% were free beforehand. So 17% of
regrids lack the rows, and 9% with 2,000 patches a rank. Each of those, and each upheaval, would bring the spare back.

Doubling the free rows would add about 1.2 copies over all buffers, to save the one or two of `bed`. `inflow` would keep
its spares, since commands write to live rows. Older frames would also need a generation for each layout, to notice the
write. It was not built. Even with no spares, the third buffers and the library come to 4.1, so **the target of 4 is missed**.

Catching a spare up now copies runs of rows, not single ones. In a storm that took a batch's copy from 420 to 260 µs.

## The floor, at 488 patches a rank

The aims are 5 copies with lent memory, and two frames with the solver's own. We listed every buffer of two ranks on two cores, and who asked for it.
A field is 4.0 MB. Saltmarsh's arrays have a tenth more rows, and a buffer 3% to grow into, so each buffer is 1.15 copies.

| Copies of one field | Lent | Own |
|---|---|---|
| Two frames of five fields | | 11.5 |
| A third buffer for each of three fields | 3.4 | |
| A spare for each of two static fields | 2.3 | |
| Second spares, after commands | Up to 2.3 | |
| The outbox, which grows with the largest answers | | 0.4 to 0.7 |
| The library in each rank, before the change below | About 2 | About 2 |

With commands, ranks in their own memory also held 2 copies more of private memory in one of two runs, which we didn't trace. When the agent was short of a core, it
pinned a frame for long enough that lent memory took a fourth set of buffers, or 3.4 copies.

So own memory holds exactly two frames, and the rest is the library. With lent memory, the third buffers and the library come to about 5 before any spare, and **that
aim is missed**. Without the third buffer a frame would be overwritten before it was known to be whole on all ranks.

Only rank 0 talks to the log, but every rank imported asyncio and TLS for it. That was 2.7 of the 5.8 MB that importing the library took, and the other ranks now leave it out.

## First frames

Each of a rank's first two copied frames took about 100 ms, mostly in asking for huge pages, so we tried small ones. For ten buffers, allocating and
first filling them took 18 to 23 ms in huge pages and 55 to 66 in small. The 100 ms is therefore probably this virtual machine's price for memory that it has never touched.

A later frame also stopped to allocate. The first two had shared one copy of each static field, and the first regrid needed another. A mesh with several levels now copies those in its second frame too.
