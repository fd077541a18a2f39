# Bug 2856: once a gateway's link was full, it soon served next to nothing

State: fixed

A model found it with eight gathers beside 400 queries a second, on a link that the queries alone half filled. In one run with 80 nodes, 6% were served.

**Cause.** A query gave up its room in the window when it expired or was stranded, though its answers still queued at the stations. The gateway then let more in, and the link carried only answers that came too late.
The gathers had more connections than the stations, and so took most of the link.

**Fix.** The stamps on the stations' links queue behind the answers, so they measure that queue. While most stations' stamps are over a gap late, or 0.5 s if that is more, the gateway lets no query in.
From half of that, `front/pace.py` halves the gathers' rate every 0.5 s, and otherwise it doubles it every 3 s. A stream that is held back gets 16 kB a second, so that its client doesn't take it for dead.

| 24 nodes, 68 Mbit/s, eight gathers for 36 s; two runs of each on a busy machine | Served, % | Gathered, MB |
|---|---|---|
| Before | 28; 52 | 137; 138 |
| No query let in, and all streams stopped while answers queue | 39; 37 | 130; 117 |
| **No query let in, and one limit on the streams' rate** | **94; 82** | 62; 106 |

Stopping the streams failed because news of the queue comes a second late, and they all started again at once. Holding each for 1.5 s between reads failed too, since one read can have 256 kB.
In the simulator, with no gather and links that carry half of the load, the gateway served none after 10 s. It now serves 32 to 47%.

**What the fix broke.** Another model found that half a second of other traffic toward a gateway then refused 23 and 36 of a lone client's 40 probes, for as long as it lasted.
So a delay now counts as usual whenever the stations send under 512 kB a second, and all 40 are answered. Letting the usual delay creep up by 50 ms a second failed, since it also forgave the answers' own queue. The runs above came before that change, and one after it served 81% and gathered 69 MB.

**What is left.** That is still short of 99%, since the limit is found only by overshooting it. With 80 nodes on two cores one run served 55%, where two had served 47 and 6% before.
That was not traced. Each node's part is then only a few reads long, and a new stream's first window passes whatever the limit is.
A gather also gets very little while queries alone keep the link that far behind. A queue at only a few stations is not seen.

**Test.** `tests/simulator/test_full_links.py` and `tests/front/test_relay.py`.

**Cost.** Beside such a load, gathers took up to twice as long. Nothing changes until answers queue for a quarter of a second or more.
