# How the console stays current

The map and the plots now subscribe once their questions stay the same ([standing queries](standing-queries.md)). They still ask as
described here while a view is dragged, and while the run isn't stepping.

## The problem

The gateway offers subscriptions over WebSocket, and a live map looks like their obvious use. But the map matters most when
something is wrong, and a subscription sends an update only when the step advances.

## Subscriptions against repeated queries

Both were run at once on Saltmarsh (4 nodes, 900 patches). One rank was stopped with SIGSTOP, so that the step stuck, and half a
second later its agent was stopped too.

| Way | What the watcher learned |
|---|---|
| Subscription to `window` (the Python client's, which shares its `Follower` with the WebSocket's) | One complete reply, then nothing in the 7 s for which it was watched |
| The console's repeated `Query`, with a 2 s deadline | The node drawn as missing 2.4 s after the agent stopped |

So the console asks again and again, one round at a time. No console on subscriptions was built. Asking has three more uses:

- A drag changes the region at every pointer event. With one round in flight, the next simply takes the newest region.
- The window, the outlines and the points are asked together. As three queries they came from different steps in 2 of 80 frames,
  over two runs with 8 to 9 ms steps, so they are now one `QueryAll`.
- A hidden tab asks for nothing, and a slow link or a busy gateway lengthens the rest between rounds.

The price was bytes, when only subscriptions could narrow arrays to float32. On 8 nodes with 20,000 patches, a 1360 by 860 window took 4.6
pictures and 5.2 MB a second. The overhead that the run reported went from 1.1% with no console to 1.7% with one, and in a second
run from 0.8% to 1.3% (medians of 12 readings over 5 s, on a shared 32-core machine with a load near 15). Many consoles at once have not been measured.

A killed agent also took 2.3 s to be drawn as missing, though a partial window asked 3 s later came in 11 ms. The first guess was
that the first round waits out its deadline. It doesn't: with a 6 s deadline the first partial reply came after 2.1 s, so queries
are held for about 2 s after a node is lost, whatever the console asks for.

Windows can now be asked for in 32 bits, which halves them. Doing so always would paint 1.5e308 as infinite, and a pressure of
1e9 ± 15 in one colour. So the first window of a field is exact, and the next is narrow only while the last had a modest size and a
spread of over a thousandth of it. A narrow one that fails that test is thrown away and asked for again.

## What the screenshots showed to be wrong

- **Tinting patches by rank.** A 22% fill made ownership easy to see, and turned a speed of zero into three different colours, none
  of them on the colour bar. Ranks are now outlines only.
- **Drawing all of a cut layout.** The list is sorted by level and then by y. With 4,000 of 20,007 patches, level 3 appeared only
  along the bottom of the map, as if the mesh were refined only there. The level that is cut is now left out.
- **A fixed rest for gauge plots.** A gauge keeps 256 steps. On a small, fast run, asking every 400 ms left regular holes. The rest
  now halves whenever more than half of a series is new. Holes that remain are drawn as holes.
- **Saving the panel's own canvas.** A saved window was 180 pixels wide. Saved pictures are now drawn afresh, larger.
- **A region's input.** Chromium keeps room for its list's arrow, so `9000, 7000` read as `9000, 7`. Long text now ends in an ellipsis.

## Commands

Each command takes a new client name with number 1, and the form sends no other until the log has answered. That gives order and
exactly-once with no state to keep once a command is logged; a person can't send enough to strain the log's table of clients. The test drops
the ack, kills the gateway, and finds one entry in the log after the console has reconnected.
