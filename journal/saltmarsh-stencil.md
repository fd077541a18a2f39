# Saltmarsh: the stencil, and why Desk takes 10 ms and not 5

**Problem.** Overhead is measured against the bare run, so a slow solver would flatter Livesteer. The aim was 5 ms a step
for 16 ranks and 7,800 patches of 32x32, without fast-math, which could make results depend on how loops are split.

All figures are single runs on a shared 32-core EPYC virtual machine, with other work on it.

## What was built

Rusanov fluxes with hydrostatic reconstruction, on a padded scratch tile whose planes lie at fixed offsets in one array.
With unsigned indices LLVM vectorises the loops to AVX-512. In cache, and counting the call from Python, a patch takes
1.6 µs for fluxes, 1.6 µs for the update and 0.5 µs for its maxima. Those maxima give dt, the water's edge and the speed
bounds that Livesteer is handed. Field arrays have no ghosts, which would add 125% to a 4x4 patch and 11% to a 36x36 one.
That makes Saltmarsh an easier partner in one way: it doesn't exercise the masking of ghost cells.

## Tuning

| One rank, 488 patches | Step |
|---|---|
| First version | 11.5 ms; 7.1 ms in a second run under the profiler |
| Splits and merges in one kernel, freed memory kept by the allocator, and half as many splits | 4.5 to 5.5 ms |
| The same with software prefetch of the next patch, spread through the flux loops | 4.5 to 5.2 ms |

I first blamed vectorisation, and was wrong: the assembly was fine, and regrids took 13 ms each in NumPy temporaries.
The three changes of the second row were made together, so their shares are not known.
Prefetch changed nothing beyond the noise, alone or on 16 ranks (10.7 and 11.5 ms against 10.2 and 12.5), so it was
dropped without being committed.

| Ranks, 488 patches each | Stencil | Regrid, per step | Ghosts and the wait for dt | Step |
|---|---|---|---|---|
| 1 | 3.5 ms | 0.6 ms | 0 | 4.5 ms |
| 4 | 4.2 ms | 1.1 ms | 1.1 ms | 6.5 ms |
| 16, sockets | 6.2 ms | 1.8 ms | 2.0 ms | 10.2 ms |
| 16, sockets, scattered | 6.1 ms | 2.5 ms | 4.7 ms | 14.7 ms |
| 16, MPI | | | | 9.5 ms |

The target is missed. A step reads five arrays and writes three: 510 MB at Desk size, or 700 MB if written lines are read
first. In 6.2 ms that is 80 to 110 GB/s, and the same work takes 3.5 ms on one rank, so memory bandwidth is the likely
limit. Non-temporal stores were not tried. For 5 ms steps, use fewer ranks or smaller patches.

## What the tests found

- In the long run the fastest water ran at 15 m/s in a calm flood. The wind's full stress was acting on films
  0.1 mm deep. It now tapers below a metre, and the 20,000-step test holds the speed under 10 m/s.
- A dam break stood 17% too high at the dam. I blamed friction, made the water ten times deeper, and got 19%. The cause
  was the coarse cells there. The error against Ritter's solution is 0.178, 0.130, 0.092 and 0.068 for patches of 8, 16,
  32 and 64 cells, so the test now asks for convergence.

## Updating in place, and `reset`

Two alternating arrays flatter a reader in place, since a step's state stands for the whole of the next. With `--in-place`
the step is worked out in scratch arrays and copied over the state, and a quarter of the sweeps follow that write. At
`--work` 1 there are no sweeps to spare, so only the copy follows it.

`reset` worked out the terrain for every cell, though it needs only the surface, and wrote through masks in NumPy. One
kernel now finds the coastline once a row. A reset of 75 patches fell from 4.3 ms to 0.77, and of 486 from 25 to 4.4,
with the same checksum.
