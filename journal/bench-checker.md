# Checking every answer without keeping it

A standard load returns about 60 MB of windows a second, and a replay of 2 million patches doesn't fit on the machine
that sends it. The checker had to be exact all the same, and share no code with the views.

**Digests that add.** A cryptographic hash would need each window assembled on one rank of the replay. Instead the digest
is a sum modulo 2^64 of each sample's mixed bits times a random odd weight for its place. Each rank of the replay sums
the samples that it holds, and the checker adds the shares. The bits are mixed first, since two flipped signs would
otherwise cancel, and 1 is added, so that an absent sample differs from a zero.

**Commands that can be added up by hand.** A replay applies commands with Livesteer's own handlers, so it would repeat a
bug in them. The load therefore writes `inflow` only in whole blocks of level-0 cells, which no split or merge blurs,
with values that are multiples of 2^-30, whose sums are exact. The field at any step then follows from what the clients
sent. Mixing `set` with `add` makes the order show. Each value is random, so it also finds its command in the log.

**The witness** uses those, `age`, and layouts that must tile. Two guesses were wrong:

- It first asked for maxima of `age`, which can be checked exactly. But `age` has no bounds from the solver, so each one
  scanned its whole region, and the load was far costlier than the standard one. It now asks for maxima of `speed`, and
  of `age` only over the smallest tenth of regions. Those of `speed` are checked only for sense, and counted apart.
- It took an empty answer for a fault. On a coarse mesh a small region holds no cell's centre, and empty is right.

**Edges.** A whole-domain window of round size puts samples exactly on cell edges, where rounding picks the neighbour.
The load insets such regions by about a ten-millionth, so the oracle needn't copy the views' arithmetic. The price is
that it never tests that tie, and that no two windows are ever equal, so sharing equal queries gains little here.
