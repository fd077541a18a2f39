# A stock write in one reduction

**The problem.** A small command cost each rank about 1.1 ms in the benchmark, and two reductions: one to show that every rank could take the write, and one to compare how it had ended.
The aim was one reduction and tens of µs, above all on the ranks that hold nothing of the region. **The reduction is gone, and the time is missed by a factor of ten.**

## The design

A write is staged first: its cells are found, and what it would fall short by. So one vote says both whether it may run and how it ends. Two things could still fail after that vote:

- **`on_edit`.** Saltmarsh has one, so at first nothing was gained there. It now runs during staging. That also mended two faults: a sum on points read the values from before the hook had fetched them, and a hook that raised left the write half applied.
- **A function that returns a buffer which it refills.** Only a write can show that, so each rank's first write to a field takes a second reduction.

If the write itself then fails, as for lack of memory, the other ranks have already called it applied. That rank raises and refuses checkpoints, and a resume repeats the command.
A rank that holds nothing of the box only votes, and doesn't ask for the field. In a batch of several, all ranks check the field once, later writes to it skip the vote, and one reduction compares them at the end.

## Figures

Saltmarsh on four ranks with 2,000 patches, and 150 adds to a box of 100 m: `python experiments/speed/live_commands.py`. These are CPU µs, in three alternating runs on a busy machine. The later version also has the new boundary and budget.

| | 8e48277 | Now |
|---|---|---|
| A rank that it passes by | 673, 682, 733 | 462, 520, 499 |
| The rank that writes | 821, 803, 879 | 849, 883, 880 |

The writer gains nothing, since it now also works out the shortfall, and checks the binding again after the hook.

One rank alone, with reductions counted and free: `python -m experiments.speed.commands`. Cold means after 100 MB of other work.

| An `add` | 8e48277 | Now |
|---|---|---|
| Reductions | 2 | 1 |
| Passed by, cold | 355, 499, 294 | 311, 262, 335 |
| Passed by, warm | 100, 123, 94 | 84, 66, 73 |
| One patch, cold | 458, 520, 419 | 679, 579, 439 |
| One patch, warm | 125, 120, 148 | 132, 131, 129 |

Timings varied more between runs than most single changes gave, so Python calls were counted too. Passing by took 215 once writes were staged. The shortcut, a compiled result type and two fewer readings of the clock together left 134.
A vote in a buffer that is kept, in place of a new array, took 34 µs against 68, in one run each. The rest of that run was a third quicker too, so the gain is nearer 10.

## Why not tens of µs

In the live run, a rank that is passed by spent 110 to 200 µs of CPU in the reduction over sockets, 35 finding that it holds nothing, 24 on the receipt and 15 decoding. The rest is spread over a hundred calls.
We had expected the handlers to be the cost. They aren't: to set a parameter, which touches no array, costs as much as to pass by. After a solver's step the interpreter's code and objects have left the caches, and each call costs 2 to 3 µs.

| Not built | Why |
|---|---|
| Ranks that are passed by don't wait for the vote | They need its result, since `apply` returns the same effects on all ranks, and a rejected write has none |
| Vote in the ballot | A solver may regrid or swap arrays between `agree` and `apply` |
| Write first, and take it back if a rank objects | It needs a copy of the rows, and saves no reduction |
| A native path from the entry to the receipt | It is the only way to tens of µs, and would write the protocol twice. At four commands a second, the 350 µs that it could save are 0.14% of a rank's time |
