# Finding small writes that the solver didn't announce

## The problem

A static field is copied once, and a sample of 64 cells checked that it stayed the same. For a copy they were the same cells at every frame.
So `bed[17, 40] = 3`, a levee, was missed for good, and every later frame had the old bed.

## Options

Asking the kernel which pages are dirty was ruled out without a trial. Protecting pages puts a signal handler in the solver, and makes system calls that
write to the array fail. Soft-dirty bits are cleared for the whole process, so the solver would fault on all its pages again. Neither can tell a ghost
cell from its neighbour.

That leaves reading every cell, a stretch at a time. Microseconds to compare 256 kB with its copy, from arrays of 130 MB:

| | Patches of 32 by 32 | The same, with ghosts | One patch, with ghosts |
|---|---|---|---|
| NumPy's `!=` on integer views | 24 | 63 | 22 |
| `zlib.crc32` of both | 139 | 152 | 118 |
| A native digest of both | 73 | 98 | 55 |

NumPy is quickest, but lent and shared arrays have no copy to compare with. The digest serves all three kinds, ignores strides, and skips rows that
the rank doesn't own, so we took it. Each cell is mixed with its place, since a plain sum can miss a transfer from one cell to the next.

## The rates

Static copies are compared at 4 MB a second, which by the table is 0.1 to 0.15% of a rank's time, and a tenth of a megabyte is compared at every frame. Lent and
shared arrays get 1 MB a second: a stretch is digested when it is published, and again at the next frame or call of `writing`. That finds a habit, and only by luck a
single write. A single write there can spoil only the frames that were kept before it.

The second rate began at 2 MB a second, on whichever frame it fell due, and `python -m bench boundary` read 50 to 130 µs more. A step waits for its
slowest rank, so all ranks now take their stretches at every eighth frame. With `python -m experiments.speed.cold_turns lent`, the mean boundary
went from 388 to 422 µs in one run, and from 339 to 377 in another, at steps of 21 ms.

The time is charged with the frames'. It is left out of the cost that chooses the lane, since keeping fewer frames would save none of it.

## What is still missed

`edit(field, rows)` brings a spare buffer up to date by copying only the rows that were announced. If a lent static field is written unannounced and edited before the sweep
gets there, that write is lost to the solver too.
