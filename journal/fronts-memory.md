# One bound on what clients can make a gateway hold

100 HTTP clients that asked for a 15 MB window and read nothing took a gateway from 47 MB to 6.3 GB. The limit on unsent bytes was
checked only by the native link and by a WebSocket's plain queries, only after a reply had been made, and not at all for requests.

## What was built

Every byte of every protocol now passes through one `Connection`, which counts it. A query's reply is reserved from the same 48 MiB
when it is admitted. Fixed limits for each connection and for the whole would let two stalled clients take everything, so there is one rule, as in
a switch's shared buffer: a connection may hold at most twice what it leaves free. JSON is 2.4 times the size of its array, so it is
made a slice at a time as the client reads.

| 100 clients that... | Gateway's peak, MB | A bystander's longest small query, s |
|---|---|---|
| Subscribe to a 1400 x 1400 window and read nothing | 69 | 0.04 |
| Ask for it over a WebSocket | 69 | 0.04 |
| Ask for it over HTTP | 69 | 0.04 |
| Send all but a byte of an 8 MB body | 116 | 0.11 |

2,000 idle WebSockets take it to 108 MB, and 500 over TLS to 97 (`experiments/links/crowding.py`).

## What went wrong on the way

- **Bodies first peaked at 162 MB,** though at most four were reserved at once. They were read into buffers that grew in turns. With each read into
  an anonymous mapping of its declared size, and a smaller read buffer in aiohttp, the peak was 116. I didn't separate the two changes.
- **Admitted replies were refused.** Three of four large windows asked over HTTP together got 429 after the nodes had answered them. The
  gateway released the reservation, and the next query took the room before the HTTP handler woke. The room is now handed over within the same call, and
  a reply that exists need only fit, not pass the rule again. All are now served, at a peak of 108 MB.
- **The loop's TLS** hid unsent bytes and took 300 kB a connection: see [links-security](links-security.md).
- **A query was charged eight times its size,** which is what a polygon takes as Python objects. The largest one then left no room for its own reply, so
  the charge stops at 12 MiB.

## What it doesn't bound

A request is decoded before it is checked. A JSON body that would grow past 48 MiB is refused by counting its brackets and commas. MessagePack has no such
cheap count, so a native request of millions of empty lists, from a holder of a token, takes up to 70 times its 8 MiB while it is handled.
