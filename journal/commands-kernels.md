# Compiling writes to meshes

This design was replaced: see `commands-writes.md`. It runs at 61162b4.

At 34 ms steps the budget leaves commands about 1.5% of the time, or 7.5 µs each at 2,000 a second. In a running solver they
took 45, of which two thirds went in finding and writing slices (`commands-batches.md`).

| Option | Result |
|---|---|
| Numba in every rank | 46 MB of private memory and 0.45 s a rank, for codes that may never get a storm |
| Load it at the first storm | That step would stall for 0.45 s, or 2.3 s with an empty cache. Not built |
| The agent finds the slices | It doesn't know the layout of the step at which they will apply. Not built |
| Kernels where the simulation has loaded Numba, and NumPy elsewhere (chosen) | 0.5 MB and 27 ms. There are two quick paths, and tests hold both to the masks' bits |

Entries are also decoded when they apply, and no longer a step before, and an outcome is packed without NumPy.

`python -m experiments.speed.confirm --nodes 2 --ranks-per-node 1 --spare --mix storm --command-rate 2000 --duration 12`,
seeds 11 to 13 in turn, on a busy machine. Saltmarsh uses Numba.

| Step, ms | Applied a second, at c5bbe94 | After | A bystander's median wait, ms |
|---|---|---|---|
| 36 to 47 | 231, 327, 301 | 943, 1,336, 1,153 | 123 to 137, then 131 to 197 |
| 112 to 124 (`--work 28`) | 1,029, 1,218, 1,176 | All 2,000 | 158 to 191, then 75 to 152 |

`python -m experiments.speed.commands [--numba]`, µs a command on the busiest of four ranks, three runs each:

| | c5bbe94 | NumPy | Kernels |
|---|---|---|---|
| 50 a step | 31 to 43 | 30 to 34 | 14 to 16 |
| 200 a step | 20 to 21 | 18 to 19 | 8 to 9 |

A log of 4,000 writes made by c5bbe94 replays with the kernels to its checksum, on 1, 2 and 3 ranks.

**The target is still missed at 34 ms,** and codes without Numba gain about a tenth. A batch of 78 takes about 950 µs, and
the profile is flat: decoding and sorting them 240, reading and hashing 220, the copy on write 140, the kernels 130. Leaving
out the index of patches, which the kernels don't need, made no difference that showed.

Most of that is paid once a batch, so fewer batches are quicker, and everybody else waits longer. `LIVESTEER_VARIANT=debt:1`
lets one go 1 ms into debt. At 30 to 36 ms steps, with seeds 21 to 23 on a quieter machine:

| Debt | Applied a second | A bystander's median wait, and worst, ms |
|---|---|---|
| None (kept) | 1,392 to 1,543 | 104 to 144; 207 |
| 0.5 ms | 1,543 to 1,769 | 119 to 171; 285 |
| 1 ms | 1,858 to 1,977 | 192 to 230; 363 |

`commands-runs.md` goes on from here.
