# Expressions in the kernels

## The problem

A model that played a flood researcher could not ask for depth. `where="level > bed"` was refused, and a hazard such as
`depth * (speed + 0.5)` could be had only by fetching three windows. A solver's derived fields called back into Python, for every 12,288 cells.
The aim was that an expression of two fields should cost at most twice a stored field.

## The design

A gateway parses the text once, into a program of at most 256 operations in which equal parts are shared. The program goes where a field's name went,
so ranks need no definitions, and a definition can't mean one thing on one node and another elsewhere. The kernel runs one vector loop for each operation, over 128 cells at a time.

| Choice | Why |
|---|---|
| Our own parser, not Python's `ast` | `ast` refuses a field named `lambda`, changes `µ` into another letter, and stops at 200 brackets. Ours is made of generators, so no depth overflows the stack. The tests use `ast` as their oracle |
| An interpreter, not Numba or numexpr | Neither was timed. Compiling inside a rank would make the solver wait, and numexpr is a call into Python for each chunk, which is what we were removing |
| A definition logs its program | Forgetting one then changes no other. The text alone would double in length with each level of a chain |
| `Field(derive="level - bed")`, with no new member | Every test of "is it stored?" kept working, and C and Fortran got it through their TOML with no change |
| A number beside a float32 or 64-bit field takes that type | The old conditions did so, to find no-data marks and ids. Pure float64 would have brought those wrong answers back. For float32 this was [later confined](history-testing.md) to conditions of the old form, which was [a bug](bugs/bug-904-float32-condition-depends-on-spelling.md) |
| False `and` NaN is false; true `or` NaN is NaN | The first is what the old conditions did. The second keeps the rule that a condition which meets NaN is skipped and counted |
| `hypot` by Borges's correction | It vectorises, where libm's does not. `sqrt(a * a + b * b)` is one operation, and about half the price, so Saltmarsh uses that |

## What each change gained

`python -m experiments.views.expressions` scans 484 patches of 36x36, after a sweep of the core's caches. Figures are microseconds, on three cores of a busy machine.
Each row's two builds were timed alternately in one process. The machine's speed changed between rows, so compare only within one.

| Change | Query | Before | After |
|---|---|---|---|
| AVX2 beside SSE2 | max of `sqrt(u*u + v*v)`; of `hypot(u, v)` | 1,188; 3,215 | 898; 1,480 |
| The first input is prefetched while the last tile is summarised | max of `level - bed` | 1,286 | 1,066 |
| An extreme's place is sought within 128 cells, where a tile of 1,296 was one row | the same | 1,066 | 836 |
| Padded rows are read in place (32x32, 2 ghosts) | the same; the hazard | 934; 2,261 | 876; 1,811 |
| Masked tiles fill their gaps, and take the vector path | max where a noisy `u > 0` | 5,411 | 1,609 |

Against the kernels before expressions, in separate processes:

| Query | Before | After |
|---|---|---|
| max of speed, scanning | 2,404, by its Python function | 752 to 807 |
| max of speed with bounds, whole domain; a small box (medians of seven runs) | 76; 75 | 51; 40 |
| max where a smooth `bed > 0` | 3,185 | 697 |
| sum of a stored field, now read in place | 405 | 185 |

**The aim is met only in part.** Over three runs of three layouts, `level - bed` cost 1.7 to 3.1 times a stored field for a maximum (median 2.1), 1.7 to 2.7 for a sum (2.1),
and 1.0 to 2.2 for a window (1.5). Scans of the speed cost 1.9 to 4.1 times, and of `hypot` 3.2 to 6.8. A stored field's sum already runs at 27 GB/s, and two fields are
twice the bytes, so twice is about the floor for a scan. The rest is the square root and the division.

## What did not help

- Blocks of 32, 64, 256 or 512 cells were within 15% of 128.
- AVX-512 gained 20% for `hypot` and nothing for the others, so it was left out.
- I expected a burst of prefetches for the next tile to help a two-field scan. It cost 10% (763 against 692), though it gained 25% for the hazard's four fields at 4,096 patches. Spreading it over both phases kept that gain.
- The first `where` was prefetched as the field was, in a phase that conditions don't have, and lost 30%.

## Dear expressions

A sum of a hundred powers over 1,000 patches was charged 1.3 to 1.6 s. So an expression that weighs over 32 stored fields goes to an agent's thread and never to the ranks, and
the budget learns costs by the logarithm of that weight. It then refused that user's repeats for minutes.
