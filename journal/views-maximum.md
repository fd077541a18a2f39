# Finding a maximum

This describes the Numba kernels, and its experiments run at commit 61162b4. `views-native.md` says what replaced them.

**Problem.** One of the commonest queries asks for the greatest speed in a region. Speed is derived from two
stored fields, so a whole node's answer means reading 38 MB. On 1,000 one-core nodes an agent has about 3 ms of a
100 ms step for everything.

## Options

`python -m experiments.views.maximum`: one node with 2,346 patches of 32x32, 600 queries, a tenth over the whole
domain and the rest 2% to 30% of its width. Microseconds a query; one run on a shared 32-core EPYC at a load near 12.
An earlier run's means were within 20% of these.

| Way | 2 queries a frame: mean | p99 | 20 a frame: mean | p99 |
|---|---|---|---|---|
| Plain scan: copy out, derive in NumPy, reduce | 1,993 | 8,616 | 2,002 | 8,745 |
| Plain scan with the function compiled into the loop | 1,230 | 5,566 | 1,188 | 5,398 |
| Per-patch summaries, kept for the frame | 1,745 | 8,512 | 488 | 5,764 |
| Branch and bound, bounds 20% too high | 234 | 573 | 171 | 584 |
| Branch and bound, exact bounds | 68 | 164 | 46 | 133 |

## Choice

Branch and bound on the solver's bounds, with summaries standing in where there are none. They are one mechanism: an
unread patch has a bound (infinite by default), and reading it whole replaces that with its true maximum. Three
passes read the 3 likeliest patches, then 16, then all that can still win. Those sizes were not tuned.

- Summaries alone help only when many queries share a frame, and they do little for the p99, because each frame's
  first wide query reads everything. Only bounds fix the tail. A solver that finds its dt from wave speeds has
  nearly computed them already.
- The compiled scan is 1.6 times quicker than the NumPy one, and I had guessed that they would tie. It lost anyway.
  It took 0.25 s to compile, which is 8 s of an agent's 3%, on every node at once. It would also limit derived
  fields to what Numba can compile, and could differ from NumPy in the last bit. Beside a factor of 30 from bounds,
  1.6 was not worth that. A code with no bounds and many sums of derived fields would gain from it. Tracing simple
  functions in its place gave wrong answers (`views-busy.md`).

## Details that matter

- **Ties.** Still water has speed 0 everywhere, so every bound equals the best value. Ties go to the lowest centre,
  and a patch is pruned when its first cell comes after the leader's. A test holds that 1,024 tied patches cost a
  few reads.
- **NaN.** A bound that is not finite forces a read, so the count of bad cells is exact even though most patches are
  skipped. This relies on the solver's bounds being honest about NaN.
- **Sums.** Each node sends a sum and its rounding error. My first version reported only the first of the pair when
  a single node answered, and a test of bit-equality across placements caught the last digit.

## Nested levels

The fine patch that hides a coarse cell may be on another node. Ranks could supply masks, but only codes with a
global box list can make them, and every such code would pay at every regrid. So a first round collects the finer
boxes in the region, joined where they share faces, and a second applies them. Only this was built. It puts boxes
above the agents for the length of one query, up to 50,000 of them, and refuses beyond that.

A node that misses the first round and answers the second would give a wrong answer that looks whole. So the second
round counts the finer patches again, and starts over if the counts differ.
