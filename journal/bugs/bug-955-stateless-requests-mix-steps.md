# Bug 955: plain HTTP can show an older step on a new connection, and a GIS's cache can mix tiles' steps

State: partly fixed

The manual of release cdf9a99a admitted both. A model wrote down why neither could be fixed, and another saw that half of that proof was wrong.

## A new connection

**How it showed.** In the simulator, a user got step 11 from one gateway, and then step 10 from another that heard of frames 0.1 s later.

**The wrong proof.** A first request from somebody who has seen step 100 is the same, byte for byte, as one from a colleague on that token who has seen nothing. That is true, but it does no harm to show the colleague step 100 too.

**Fix.** Each gateway notes the newest step that it has shown each user over HTTP or a WebSocket. Before an HTTP query or gather with no `seen`, and at a WebSocket's login, it asks the other gateways for theirs (`gateway/shown.py`).
Every such request asks, and not only a connection's first, since a pool of connections takes turns. Requests that come during one round share the next.

A gateway that doesn't answer is waited for once, for `silence_s`. The nodes are then asked once for their newest step, which covers all that it can have shown.

| Weighed | Why not |
|---|---|
| Ask the nodes before each request | Exact, even between gateways that are cut off from each other. But it sends 1,000 messages for a probe that needs one node |
| Have agents refuse a frame that isn't their newest | A query reaches only some nodes, and a node is often a step ahead of the newest whole frame |
| One step for all users | Each user would wait for whatever another had just been shown |
| Tell the other gateways before each reply | It puts a round trip into every new step's replies, even for clients that state `seen` |

Only the chosen design was built.

**Tests.** `tests/races/test_new_connections.py` sends real HTTP through the simulator. Its cases of a lagging and of a killed gateway failed before, and `tests/front/test_plain_clients.py` has lost its expected failure.
My first version of the test mostly passed without the fix: its gateway lagged by two short steps, so the agents had already dropped the old frame.

**Cost.** With one gateway there is no message. With three, `experiments/new_connections.py` alternated requests that ask with requests that don't, on three cores of a busy machine.
From frames, 300 probes of each kind took 4.7 ms against 4.4 at the median, and 37 ms for both at the 99th percentile. That run showed no older step of either kind.
A lagging gateway's reply waits until it has caught up. A hung or dead run now refuses a new connection whose user has seen a later step than the last kept one, unless it gives `last_kept`.

**What stays.** Two gateways that serve clients while one can't reach the other, or answers it later than `silence_s`, can still differ by their lag. That case is expected to fail.
A gateway that restarts between two rounds forgets what it has shown, which matters only if another lags by more than the restart. What a Python client has seen is not noted, so pass it as `seen`.

## Tiles

A tile that a GIS takes from its cache is never asked for. And two requests don't say whether they are for one screen or for two, so a pause between them is the only sign. No test of a cure could pass.
