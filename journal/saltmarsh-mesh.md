# Saltmarsh: an adaptive mesh with no global list, and the same bits on any ranks

**Problem.** A replay on two ranks has to be the oracle for a run on 4,096, so neither the mesh nor the water may depend
on ownership. No rank may hold all patches. On small virtual machines a message costs far more than its bytes, so the
number of rounds counts most.

## Choices

The alternatives here were weighed on paper and not built, unless a figure is given.

**No 2:1 balance.** Enforcing it takes a ripple of neighbour rounds whose length depends on the mesh. Instead both sides
of a face between levels compute its flux at the finer resolution from the same numbers, which works for any jump.
In a closed basin with rain, a breach and a regrid at each of 300 steps, the volume matches what was poured in to 1e-12.

**One histogram holds the count.** Refining wherever the water says so gives no control over the count, and a mesh that
is a formula of the step ignores the water. So each patch has an integer priority, from the water's edge in its cells
and its distance to a front. One sum of histograms gives the threshold that lands nearest the target. Integers sum
alike in any order. Results: 201 patches for 200, 7,803 for 7,800, 2,000,718 for 2 million.

**Squall lines.** At Desk size a step is 0.05 s of model time, so the flood's edge crosses a patch in hundreds of
steps, and a mesh that followed only the water would hardly change in a benchmark. The squall lines are prescribed
fronts that push the water and attract refinement. Their spacing is about one rank's share at any size, so the load
stays even. At Desk size there are about 96 splits and 96 merges a regrid. This part of the refinement is synthetic.

**Each rank gives to one rank and takes from one.** Cutting the curve anew from a global prefix sum can't move a chosen
fraction: at 4,096 ranks a shift of 0.1% of the count is four ranks' worth, and nearly everything downstream moves.
Here a rank gives the asked share of the mean plus 0.45 of its excess over the taker.

| Run, 488 patches a rank | Load, least to most | Ghost partners, mean (most) |
|---|---|---|
| 64 ranks, curve, sampled over 1,500 regrids | 445 to 528 | 5.4 (10) |
| 256 ranks, curve, 20 regrids | 453 to 521 | not recorded |
| 256 ranks, scattered, 10 regrids | 453 to 525 | not recorded; 72 (109) open links |

Patches that are merging sit a move out, so a rank's stretch breaks up a little (1.5 pieces on average) and heals.
Siblings must meet to merge, which adds moves: scattered Desk moved 5.5% a regrid when asked for 3%. Scattered groups
don't trade with each other, so a slow drift in load between them is not corrected.

A step takes one neighbour round and one reduction. A regrid adds three neighbour rounds and one reduction.

## Mistakes

- I thought that idle links could stay open for 4,096 calls. Ownership creeps along the curve, and after 900 regrids a
  rank with 5 partners held 48 of the 63 possible links. Dropping them after 512 calls holds it near 21.
- A gauge's peak was first a running maximum. Closing a run can apply commands after the last reading, and a replay
  applies them before it, so the two could differ. A second reading at one step now replaces the first.
- Trimming the allocator after start-up, or in the parent before the fork, saved nothing: 9.4 to 9.8 MB of private memory
  a rank in all six variants, with 488 patches of 4x4.
