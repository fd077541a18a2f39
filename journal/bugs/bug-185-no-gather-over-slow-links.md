# Bug 185: when agents answered, no gather could begin over slow links

State: fixed

Found by a model, testing slow links. From a round trip of about 160 ms, every frame was gone before the pin reached the nodes. Stock queries worked, since they turn to the ranks.

**Cause.** While ranks keep fresh frames, each lasts for two or three more, even one that was asked for. Asking only spaces them 50 ms apart.

**Fix.** When a query that needs a frame has lost three, on trips longer than that, the gateway has an agent hand the answering over to the ranks for 10 s. They then keep a frame
until the next that is asked for or due, which is long enough. Having ranks hold a chosen frame beside the fresh ones was considered, but takes another copy of the state.

**Test.** `test_a_gather_can_begin_over_slow_links` in `tests/station/test_links.py`.

**Cost.** For that time all queries are answered by the ranks. It is [now 3 s](../lucky-seeds.md), and is renewed while the way is slow.
