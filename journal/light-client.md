# The light client has the gateway unpack its windows

## The problem

A researcher's install took 425 MB and a compiler. Of that, 208 MB were Numba and llvmlite, which only Saltmarsh imports. The client could not be imported without `_native`, uvloop, `resource` or `fcntl`.
It used the kernels for one thing: turning the nodes' packed parts into a window, a line or a layout.

## Unpacking

| Option | Outcome |
|---|---|
| `paint`, `unround`, `condense` and `rows` again in NumPy | Not built. Sample positions must round as C's do, to the bit, and two bit-packed formats would each have two readers |
| The gateway unpacks for every client | Not built. Unpacking was moved to clients to spare the gateway, and the main job would pay again |
| **The gateway unpacks for light clients only** | Kept. It already does so for HTTP (`packed=False`), so this took one line, and a full client sends and gets the same bytes as before |

One client asked a paused Saltmarsh for 300 windows of 200 by 320, each of a new region. The three clients took turns, three times, on eight quiet cores and a Unix socket.

| Client | Import | Median wait | p99 | The gateway's CPU for each |
|---|---|---|---|---|
| Full, before | 0.23 to 0.25 s | 1.47 to 1.69 ms | 2.2 to 2.5 ms | 0.70 to 0.81 ms |
| Full, after | 0.21 to 0.23 s | 1.48 to 1.82 ms | 1.9 to 3.5 ms | 0.71 to 0.80 ms |
| Light | 0.21 to 0.22 s | 1.59 to 1.87 ms | 2.0 to 3.0 ms | 0.91 to 1.01 ms |

Probes took 0.9 to 1.2 ms in all three. Over a real link the light client's windows are also larger, which was not timed.

## Packaging

| Option | Outcome |
|---|---|
| Light by default, with a `server` extra | Every documented `pip install .` would stop working. An extra also can't choose whether C is compiled |
| Compile if a compiler is there | A cluster that lacks Python's headers would get a client in silence, and fail later |
| A second name, `livesteer-client` | Both would own the folder `livesteer/`, so removing one would break the other, and releases could mix |
| **A second build under the same name,** with the version `+client` | Kept. pip replaces one by the other, and messages such as `pip install 'livesteer[zarr]'` hold for both |

`_native.py` lies beside the compiled module, which Python prefers. So no import needed a guard, and using a kernel raises with the cure.

NumPy alone takes 73 MB with its bytecode, so no install that includes it can be under 50 MB. The rest takes 35 MB. pyproj (32 MB) is an extra.
cryptography (16 MB) is left out, so the light client uses plain TLS in place of large records, which also needed `sendmsg`.

## What running it found

- Putting a gather back compared the heights of a coordinate system with those of the same one, and so needed pyproj.
- A staggered grid built the kernels' copy of itself at once, though exports never use that.
- Read from Python's manual: Windows can't sync a folder, and has no `pwrite` or `SIGHUP`.

tests/programs/client_tour.py printed the same digests in the full client, in the light one on Linux, and in conda-forge's Python 3.12 for Windows under Wine 8.
