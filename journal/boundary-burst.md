# A step's answers come all at once

## The problem

On 16 machines of 8 cores, an ordinary code was served 89% of the standard load, with credit to spare. Most of the rest was
answered, but stale: two more steps had finished before the reply came. The median wait was 725 ms at 343 ms steps, where
half a step and a trip should be 200. The tuned case carries the same bytes with a p99 of 51 ms.

## How we knew

We logged the time of each boundary's answers at every hop. Medians, in ms from the first node's wake:

| | The last agent has sent | The station has the last | A gateway has the last |
|---|---|---|---|
| 16 machines, 316 ms steps | 61 | 134 | 255; 425 at the 90th percentile |
| 4 machines, 230 ms steps | 25 | 122 | 169; 300 |

The load is 60 MB/s, and these machines move about twice that, through tunnels that use their cores. The frame lane
spreads the bytes over the step. The boundary lane sends 15 to 25 MB at once, and twice that after a long step. Each node sent one message for each
gateway, and each hop waited for its last byte. So the queries that had waited longest also waited for all the others.

## What we tried

Each run is 18 to 30 s of `python -m bench stage --run ordinary=standard`, with variants in turn on the same machines.

| Attempt | Machines | Result |
|---|---|---|
| No hold on batches early in a step. The guess was that late answers pushed the hold past the next boundary | 2 | Median and p99 291, 566 against 302, 585. Wrong guess |
| That, and four connections from each agent | 2 | 341, 747. No gain |
| CUBIC in place of BBR, whose pacing might slow a burst after a silence | 16 | One pair: 12 stale against 245 |
| The same three times, and Reno | 4 | Stale: BBR 29, 2, 15; Reno 70, 142, 2; CUBIC 88, 82, 89. The first pair was the host's noise |
| The report before the answers | 2 | Median confirmation 224 ms against 278 to 330, in one run. **Kept** |
| Large answers cut by batch, the oldest first, gateways taking turns | 4 | Stale: 26, 5, 28, 97 against 680, 65, 39, 75. The p99 of those served: 706 to 748 against 692 to 894. A gateway's memory: 64 MB against 74 to 81. **Kept** |

Portions help the tail and not the median, which stays at one and a half steps. They need no change in stations or
gateways, since a label could already name any range of batches. The simulator cuts its toy answers too.

## What is left

All of a step's bytes still cross one station's machine and one client's, which takes half a step or more on these links. Only fewer
bytes would change that: 32-bit windows, or [compression](query-path.md#compressing-windows), which gains 1.4 times on a field that varies everywhere.

We thought through letting ranks answer whatever is staged when the reduction ends, and repeat what a later ballot shows some node to have lacked.
It would take the earliest node's slack off each wait, about 5 ms on Desk. It was not built: it only ties with in-band, and adds to the bytes of the burst.
