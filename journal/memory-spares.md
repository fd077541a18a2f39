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
