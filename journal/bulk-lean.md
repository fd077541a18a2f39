# 20 GB with no allocation, at an even pace

A 20 GB gather ran at 0.9 to 1.5 GB/s, and the first added 14%: agents took up to 25 s to allocate its reserves, and regrids
doubled meanwhile. Figures are from `python -m bench.gather --gb 20 --one-field --rate 100`, with pauses of 9 to 12 s, on three
otherwise idle 32-core AMD EPYC virtual machines with steps of 1.9 to 2.4 s. Intervals are 95%. Every run is listed.

| | Machine | Gathers | GB/s (the first) | Added, % | Others' p99 in ms, quiet and gathering |
|---|---|---|---|---|---|
| Reserves | A | 3 | 1.3 (0.9) | 2.9 ± 5.4 | 32, 31 |
| Lean | A | 4 | 3.3 (4.1) | 10 ± 13 | 26, 44 |
| Lean, paced at 1.2 times the income of a 72% aim | B | 8 | 1.8 (1.6) | 0.4 ± 3.0 | 58, 85 |
| | B | 8 | 1.9 (2.1) | 1.0 ± 3.0 | 28, 30 |
| **Lean, today's pace, a 60% aim** | C | 6 | 2.2 (2.1) | 6.2 ± 6.3 | 34, 41 |
| | C | 5 | 1.8 (2.3) | 1.4 ± 4.5 | 31, 40 |
| | C | 6 | 2.0 (2.2) | 1.5 ± 3.8 | 30, 49 |

The last 17 gathers average 2.0 GB/s and 2.9 ± 2.4%. Single ones ran at 1.3 GB/s or more, and read from -2 to 12%.
None of these machines had steps as short as the 0.8 s of the first figures.

## One frame fewer

Keeping a reserve for later gathers would not help the first, and freeing pinned pages as they are sent comes too late: a rank
needs a whole buffer within two steps. So the rank writes over its older frame. Shared memory did not grow in any lean run,
and there is no reserve for a rank to give back.

We had turned this down because a silent node makes the gateway ask about the older frame. Now an agent that sees an answer
lost 0.1 s after a step's end fills reserves after all. With one of two agents frozen during a gather of 0.66 GB, one query with
a timeout of 1 s lacked the live node too, and the next ones did not. Short steps keep reserves, since more queries would span
a step's end; the threshold of 0.4 s is reasoned, not measured.

Ranks also end a long step at different times. Until the slowest has, the gateway asks about a frame that the quickest has written
over, and six tries take only about 0.1 s. So a query that has used them up on one frame waits for the next, for up to half of its
timeout. The price is that a rank which can keep no frames is named as missing that much later.

## Savings

Without the wait for reserves, the gather went at 3.3 GB/s, though the budget's income paid for 2. An account saves over
four steps, and at 2 s a step that bought nearly all of 20 GB. So agents now pace a gather themselves. The pace allows for
catching up after a trial's rest, or rests would cost a quarter of the rate. A rest near the end is still lost.

That pace is a second bucket on top of the account, so we tried capping an idle account's savings at half a second in its place
(`LIVESTEER_VARIANT=thrifty:0.5`). One rank with steps of 1.8 to 2 s, where the income pays for about 0.6 GB/s; one run of four gathers each:

| GB | The pace (kept), GB/s | The cap |
|---|---|---|
| 3 | 0.64 in all, and 0.58 at worst | 0.59, and 0.46 |
| 1.5 (`--work 2`) | 0.74 | 3.6, which is charged 18% while it lasts |

An account is settled a step or two late, and agents count what those steps have earned as savings. No cap in the ranks reaches that.

## The price of a byte

`python -m experiments.bulk_price` draws a lot at each step for whether the reader takes chunks. It read 16 ± 13 ms a GB at 20 GB,
17 ± 10 at 3 GB, and 15 ± 25 through three gateways; the host withheld CPUs in the last two. We had hoped for more
resolution, but steps vary by a tenth by themselves. Paced gathers of 3 GB gave 7 ± 4 (2.2 GB/s, 1.5 ± 0.9%), and those on
machine B 4 ± 12. Together that is 9 ± 4, so the guess went from 15 to 12.5 for four nodes. Machine C then gave 14 ± 12.

## More gateways

The budget sets the pace, and it is below what one gateway carries. With `--gb 6 --budget 1`, in turn, one gateway gave 3.3, 3.4
and 3.6 GB/s, and three gave 3.0, 3.3 and 3.3, trials' rests included.

There the client's process is the limit. In `python -m experiments.bulk_clients`, through three gateways, one process read 3.0 to
3.8 GB/s with 6 or 12 streams. Two read 5.0 and 5.6 in all, after 1.5 in a first round that included allocating reserves.
We did not find what in the process limits it.
