# Writing a step's boxes together

This design was replaced: see `commands-writes.md`. It runs at 61162b4.

2,000 mesh commands a second in 3% of step time leaves 15 µs for each on the busiest rank. They took about 50, nearly all
of it the overhead of small NumPy calls. A batch now shares its search, its copy on write and its check of limits. A
write to a patch is dropped if a later `set` covers that patch. The rest are made in order, so no sum is regrouped.

`python -m experiments.speed.commands` and `experiments.speed.array_cuts`, two runs of each in turn on a busy machine. CPU
µs a command, from the mailbox to the outcome:

| | One by one (3f2bcd0) | Slices found by array calls | Slices found in Python (chosen) |
|---|---|---|---|
| The benchmark's storm, busiest of 4 ranks, 50 a step | 49, 52 | 24, 28 | 30, 24 |
| The same, 200 a step | 43, 42 | 17, 19 | 18, 16 |
| Busiest of 16 ranks, 200 a step | 50, 51 | 21, 22 | 15, 17 |
| `set` on all 484 patches, 50 a step | 133, 126 | 219, 214 | 50, 35 |
| `add` on 25 patches, alone and cold | 395, 290 | 255, 372 | 324, 266 |
| A rank that is missed, 50 a step | 7 to 11 | 5 to 7 | 5 to 7 |

Python wins because it works only on the slices that survive, and calls fewer different routines from cold. A dense
canvas for each level would make a command one slice, but fine patches lie along a thin shore; it was not built.

A log of 4,000 mixed commands, made by the old code, replays to the same checksum on 1, 2 and 3 ranks.

**The target is still missed.** In a running solver a batch costs about 400 µs, and then 20 for each command. A storm on
two ranks applied 430 a second at 34 ms steps (210 before), and 1,270 at 116 ms. Letting a batch go 2 ms into debt, so
that there are fewer, gave 910 at 46 ms steps, but doubled a bystander's wait. The largest part, about 40%, is finding the slices.
`commands-kernels.md` goes on from here.
