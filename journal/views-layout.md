# A layout in one round

**Problem.** A layout lists the first 4,000 patches in order, and no node knows how many of them are its own. It used to take
two rounds in a wide tree: ladders of sample rows to find the last one wanted, and then the rows up to it. At the boundary, a
second round costs another step, and may find the mesh regridded. A tenth of the standard load is layouts.

## Options

`python -m experiments.views.wide`: 2 million patches on 128 nodes of 32 ranks, under four stations. kB, from one run each.

| Layout | Two rounds, 60 bytes a row (b43a9ab): nodes; stations | One round, differences: nodes; stations |
|---|---|---|
| Whole domain, curve | 2,842; 2,839 | 1,350; 42 |
| Whole domain, scattered | 2,943; 2,943 | 2,952; 87 |
| A tenth of the width, curve | 1,278; 1,275 | 24; 21 |
| A tenth of the width, scattered | 1,402; 1,402 | 117; 83 |

The old figures are for ranks that each answer by themselves, with parts passed on unopened, and the smaller layouts
needed only one of its rounds. I did not build one round with plain rows: at 24 bytes each, 128 nodes would send 12 MB.

## Choice

Every holder sends its own first 4,000, each row as its differences from the one before. Neighbours in a solver's table differ
in one or two columns, so a row takes under 3 bytes along a curve, and about 6 when scattered. Agents and stations cut their
rows to the limit by selection, and only the gateway sorts, so no compute node does.

For the whole domain that costs an agent 0.3 ms and a station 1.2 ms (0.7 and 2.4 when scattered).

## Sending only what the limit can use

That grows with the number of nodes, and no node can tell alone that its rows come too late. A first round to find the end would cost a
step at the boundary, on 1% of the standard load, which is just the share that sets the p99. So where more than eight nodes are likely to answer, the gateway asks for a quarter more
than the limit, and remembers the last row's key. The same question then carries that key, and later rows are only counted. Too few rows show that the mesh has changed, and a second round asks without it.

| Whole domain | Nodes send, kB: first time; again | Stations send | Station, µs | Gateway, µs |
|---|---|---|---|---|
| 128 nodes, curve | 1,686; 20 | 52; 13 | 2,381; 31 | 1,069; 391 |
| 1,000 nodes, curve | 5,573; 70 | 421; 14 | 1,241; 16 | 2,981; 570 |
| 1,000 nodes, scattered | 13,320; 86 | 918; 27 | 2,334; 14 | 4,602; 623 |

A large region that never repeats gains nothing, and sends up to a quarter more than before.

Lists of points keep their ladders, since their rows carry values that don't shrink.
