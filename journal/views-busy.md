# What a busy agent spends

This describes commit 61162b4 or earlier. Much of that design was replaced: see [views-native](views-native.md).

**Problem.** The budget rations the agent's CPU time, so that sets capacity. Answering batches of 30 standard queries, an
agent spent half of it on windows: 23% cutting them, 20% sending, and 8% copying them into the message. Maxima took 12%,
and frames 7%. The aim was to halve the whole.

## Figures

`python -m experiments.views.busy`, on a 32-core EPYC virtual machine at a load of 10 to 40. Runs in turn differed by more
than the change did, and one pair of three had the new code slower. So old and new ran at once, on the same cores.
Microseconds a query, by run, less what the agent takes with no queries. "After" includes the tracing of maxima, which is
not kept (see below):

| Options | Before | After |
|---|---|---|
| `rate=1200 rest_ms=20 work=2` | 85, 75, 78 | 71, 62, 67 |
| `shared=1 rate=400 rest_ms=25 work=2` | 127, 122, 117 | 101, 100, 100 |
| `rate=1000 rest_ms=20 ranks=32 patches=4000 work=1 placement=scattered` | 116, 125 | 89, 102 |
| Percent of a core with no queries, on shared cores | 1.56, 1.58, 1.60 | 1.36, 1.35, 1.34 |

**The aim was missed: a query cost 15 to 23% less.** With warm caches the Python around a kernel takes 2 to 3 microseconds,
and a whole maximum 10. In a running agent they take three to five times that, because each batch starts cold, and no
line of Python stands out. Fewer batches are what is left to gain. Resting 24 ms between them, not 12, took 85, 89 and 94
down to 72, 74 and 78. In two runs with the cores to itself it raised the p99 to 29 and 36 ms, from about 21.

## What changed

- **No copies.** A large answer goes from its kernel's buffer to `writev`. Batches that one read brings get one reply.
- **Windows and lines** first write each cell's address in its value's place, and one pass then fetches them. Levels get
  their own layers sooner, for 9% fewer bytes and 20 microseconds more in the client.
- **Wakes.** The agent waits for the rank that was last before. A frame wakes it once, not 1.3 times; with 32 ranks, about
  2.5 times, not 5.

## Maxima derived in the kernel

Commit e2632a5 called a field's function once, on stand-ins that noted its arithmetic, and a kernel then repeated those
steps. A maximum took 147 microseconds against 203, cold and alone. But a trace sees one call, and not with arrays. A function
that read a changing global kept its first value, so its maximum disagreed with its window. One that asked
`isinstance(u, np.ndarray)` took the wrong branch, and one that raised on overflow no longer did
(`tests/views/test_derived.py`). Trial values can't rule these out, and a check of the bytecode would be a second
interpreter. So the commit was reverted.

With the table's first options, and two runs at once on six cores, a query took 111, 97 and 91 microseconds with tracing, and 120,
105 and 96 without. The guess from the profile had been 3%, not 5 to 8%. In three more pairs, the code from before all these changes
took 108, 124 and 100, and the code without tracing 90, 104 and 85: **15 to 17% less**.

## Reno within a machine

Where BBR is the default, it added 0 to 120% to a loopback send of 1 or 2 MB (`python -m experiments.views.sending`), so for a while
such links used Reno. **All the figures above include that.** Then the Desk's p99 at the standard load read 6.1 to 7.6 ms, against 4.0
to 5.2 before. We blamed the budget's lower aim, but restoring it changed nothing, and bisecting led to 54b89f6. Runs of 4 s:

| | p99, ms |
|---|---|
| Reno, with copies | 5.9, 7.3, 11.1 |
| BBR, with copies | 5.6, 5.2, 4.5 |
| **BBR, uncopied** | 4.5, 5.2, 6.1 |

Three more pairs showed no difference, while resting batches added noise of their own (`budget-aim.md`). We don't know the mechanism.
Reno could only ever help on one machine, so it went; the variant `reno` brings it back.

## What did not pay

| Tried | Result |
|---|---|
| `sendfile` from a memory file | Up to 2.5 times slower under BBR, and about even without. It would also need acknowledgements |
| Sending after every 0.5 or 1.2 MB, while that is still in the cache | 5% slower |
| Reading the interpreter's code and data into the cache before a batch | 6 to 16% slower |
| Huge pages for the heap, again | Within the noise |
| A window's cells read with no prefetching; through a ring of rows | 82 microseconds against 52; no quicker than the two passes |
| A station holding questions while a batch is out | 1 to 7% less CPU, and a p99 up to 11 ms longer |
| Tighter loops in the table's kernel | 144 microseconds against 143, of which 86 pass before its first patch |

One kernel call for a whole batch was not built. It would have to parse every view's arguments a second time, and the
Python that it would replace is about an eighth of the profile. Nor was sharing between windows: their samples never
coincide, so only zoomed ones have cells in common, and those are the cheapest.
