# Second review: lent pages, header kernels, the budget and batched writes

This is a review by a language model that wrote none of the code, and not by a person. It covers the changes after `b81dfb5`.
Each fault was shown by a run, on six cores of a busy 32-core EPYC machine. The figures are those at the time of the review.

## Faults

None gave a wrong answer or lost data. Those in the table were in the budget, and starved commands or frames.

| Fault | Cause | How it was shown |
|---|---|---|
| Waiting commands spend their own account | While entries wait for credit, `apply` runs an empty batch at every step, and charges its 2 us to commands | One rank and its agent on one core, with a stream of `breach.set`. At 0.3 ms steps and the default budget, about 15 applied a second; with empty batches skipped, 250. At 1.8 ms steps and a budget of 1%, one applied in 30 s; before the change, 29 a second |
| A solver with no `agree` can go unseen for minutes | A ballot's length comes from `step_s`, whose first value is the time from `attach` to the first boundaries. The old budget had this too | `apply(0)` straight after `attach`, then 0.2 s steps: `step_s` was 0.3 ms, and the third ballot was set to last 100 to 125 steps. With each ballot held to twice the one before, the longest gap between frames was 0.6 s |
| The same, if step numbers jump | A ballot's length is worked out in steps, and counted in calls | Steps numbered 0, 100, 200, 0.1 s apart: a ballot of over 1,600 calls |
| Frames can stop for good | An idle agent's pulse, 0.15% of a core, is charged to frames. If their income is less, the debt only grows | A budget of 0.2% on a shared core, with no client: no frame in 24 s, and the debt rose by 0.9 ms a second |
| `step_s` is too short if `agree` is called often | A period may hold no step, and is then counted as one | Ten calls in each 0.5 s step gave 0.05 s, where the old budget gave 0.50 |

`Steering.looking` can differ between ranks, since one may hold an entry a ballot before another. With two ranks, of which one
was handed an entry, it was true on that one alone for a step. A solver that runs a collective under it would hang.

One oddity is older than these changes. While the step is stuck and 64 commands are open, a repeat of a logged command gets
`overloaded` and not its index, and so does `void`. It is not final, and the right answer comes once steps go on.

## Why `volume` rose to 100 ms

It is the budget at work. An agent on a spare core is charged a tenth of its CPU time, times a price that starts at 1.
The first 50 calls, at 6 ms each, spend the 38 ms of saved credit. Then the gateway waits for income.

| Ranks, on two cores | Budget | Income of queries | Price | Median wait once the credit is gone |
|---|---|---|---|---|
| 32 | 5% | 0.75% of step time | 0.9 to 1.0 for 40 s | 85 to 150 ms |
| 32 | 100% | 60% | 1.0 | 6.4 ms; the credit never goes |
| 2 | 5% | 1.9% | falls to between 0.14 and 0.35 within seconds | 42 ms, then 3.5 ms |

With 16 ranks to a core, the ranks' own calls are charged 16 times, and the overhead reads 18%. So the accounts get only their
floor, and frames take their share of that. The audit did not lower the price there either, probably because such steps are noisy.

## What held

| Suspicion | Trial | Result |
|---|---|---|
| A lent chunk is confirmed after its bytes changed | Stop reading at 0, 50 or 99% of a chunk, clear the pins until the rank has reused the buffer, then read on | Through a gateway's splice, all 39 chunks that changed were voided, and the 41 confirmed ones were right. Under TLS, 39 were confirmed and right, and 40 voided |
| The same, over HTTP | 12 tar gathers, with the pins cleared part of the way through | All ended in `error.txt`, and their 443 chunks were right |
| An old client | That of `b81dfb5`, against this cluster | Its gather was right, and its large scatter applied |
| Kernels misread a header | 60 random nodes of three ranks: 11 dtypes, 2-D and 3-D, ghosts, Fortran order, transposed and interleaved lent views, lists of patches, over 16 objects or fields, bounds of other dtypes, ranks without the mesh | `max`, `min`, `sum` and `probe` equalled NumPy's |
| A stack's mask is skipped wrongly | Boxes within one unit in the last place of the outermost centres | The same masks |
| Ranks' accounts differ | Three ranks, one with no shared memory, for 2,500 steps with audits running; `agree` never, twice a step, or at random | Credit, prices, rests and frames were equal at every step |
| Order and exactly-once | `python -m tests.simulator --seeds 400 --first 770000` | No violation in 27,835 acks |
| The same, with real processes | `python -m faults storm-lone resumes-lone singly-lone --lanes 3 --seed 77001` | No violation in 170 faults, 3,425 commands and 45,238 replayed replies |

Batched writes, resumed scatters and admission were read, and no fault was found. Processors of different kinds were not tried.

## The gaps between interfaces

- **JSON.** A large answer was copied twice after it was written. Written into one buffer, a 1000x1600 window (30 MB) took 104 and
  117 ms, against 133 and 144, in alternate runs. Writing the numbers takes 63 ms. Streaming would hide the rest, but a stalled
  reader would then hold an array that the port's limits don't count.
- **The command line** takes 150 to 170 ms with cached bytecode, of which 112 is Python importing NumPy, asyncio, click and
  msgspec. Turning the collector off during imports changed nothing (165 and 171 ms, against 168), so it was left as it is.

## Using it as a newcomer

Reading the code and injecting faults had stopped finding much, so three reviewers who had not written it only used the product: as a scientist, a modeller
and an operator. They followed the docs, compared answers with NumPy, and tried odd but honest input. In an hour they found some forty bugs, which the
changelog lists. Several lost data or ended the simulation, such as setting a region parameter, or `--dir .` beside a folder named `processes`.

None was in the protocols, and the fault harness could have met none: it uses one simulation, one client and clean input. They lay where a value crosses from a
user's form into ours, and back from a checkpoint. So a declaration is now encoded and decoded as it is made, and a parameter is held as a resumed run would get it.
The last of the three found as many as the first, so more probably remain.

Left as they are: two agents started at the same instant can both pass the check for a second one; and while an object is deleted on one node and made again on
another, a query can briefly be told that there is none.
