# Several connections for a station's uplink

On 128 machines one connection moved about 60 MB/s and four moved twice that, and the busiest station carried half of all
bytes on one. A probe's answer also waited behind every window that was ahead of it.

Whole messages could have taken turns on several connections. That doesn't shorten the wait for any one window, and it lets messages
overtake each other, which every rule above the link would have had to allow for. So a large message is cut into equal shares, one for each of four
extra connections, and the link itself carries a mark in its place. The receiver delivers it at the mark. Order is as it was, and the loss of
any connection is the loss of the link.

`python experiments/links/stripes.py`, one run: 200 messages a second, a third of them 500 kB, over TLS on loopback. The kernel paced one
connection to 60 MB/s, or each of four to 30.

| | Small: median; p99, ms | Large: median; p99, ms | CPU a message at both ends, µs |
|---|---|---|---|
| One connection | 0.3; 28 | 7.8; 37 | 415 |
| Four stripes, in order | 0.1; 3.8 | 2.0; 7.4 | 492 |
| Four stripes, small ones passing | 0.0; 0.6 | 1.9; 8.5 | 436 |

This assumes the gain in bandwidth and doesn't show it; the pacing also lets a short burst through faster than its rate. What it shows
is that the cutting costs little, and how much of the wait was queueing. Agents don't stripe, since for them each packet costs step time.

Letting small messages pass was built (it is in 68afc67), and taken out before anything used it. It did nothing for the large
replies, which are the slowest 1%. And a gateway takes an answer to a later batch as a sign that an earlier one is stuck at a node,
and frees that one's share of the window. With passing it would have done so on a link that was merely full, where the window matters most.
