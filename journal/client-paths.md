# What each way in costs

All figures are from one 32-core EPYC machine on loopback, with other work running (load average 6 to 20).

## Page faults, not Python

Against a gateway that answered at once, the asyncio client spent 51 us of CPU on a small reply and 890 us on a 0.5 MB window.
With glibc's trim and mmap thresholds raised through the environment, the window took 169 us. So the copies were cheap. The cost
was glibc returning the buffers to the kernel after each reply, and faulting them in again for the next.

A library shouldn't call `mallopt` in a user's process. But glibc raises both thresholds by itself when it sees a large block
freed, so `connect` allocates and frees 24 MB without touching it.

| One client process | Before | After |
|---|---|---|
| CPU for a window, one at a time | 890 us | 137 us |
| Windows a second, 16 in flight | 1,900 | 9,200 |
| A blocking window call | 1,340 us | 297 us |

Against a real two-node cluster, one process drove 3,000 to 4,300 distinct queries a second, 30% of them windows, for 72 to 119 us
of its own CPU each.

## Who paints a window

The nodes send each distinct cell once. The gateway can stretch those to samples, or pass them on. 1,000 distinct 200x320 windows,
one at a time, 4 nodes, 2,048 patches, two runs each:

| Window | Painted by | Gateway CPU, ms | Client CPU, ms | Median wait, ms | Bytes |
|---|---|---|---|---|---|
| An eighth of the width | Gateway | 0.52, 0.64 | 0.21, 0.24 | 1.07, 1.31 | 512 kB |
| | Client (chosen) | 0.29, 0.31 | 0.34, 0.31 | 1.02, 0.97 | 136 kB |
| The whole domain | Gateway | 0.61, 0.52 | 0.22, 0.20 | 1.28, 1.15 | 512 kB |
| | Client (chosen) | 0.47, 0.42 | 0.41, 0.37 | 1.40, 1.18 | 532 kB |

The gateway is shared and the clients are not. `packed=False` still asks for the other way, which HTTP and WebSocket use.

## Every view and command

`python experiments/client_paths.py`: 2 nodes, 4 ranks, 1,024 patches, 3.6 ms steps, SQLite. Medians in ms, of 31 calls (5 for
the largest window, 3 for the command line). A gateway answers equal queries once a frame, so most of these never reach the
agents: the table shows the paths, not the views. Commands are timed to the ack. HTTP's times leave out parsing the answer.

| Request | asyncio | Blocking | HTTP | HTTP, binary | Command line |
|---|---|---|---|---|---|
| probe | 0.08 | 0.16 | 0.30 | 0.27 | 286 |
| line 800 | 0.08 | 0.16 | 0.30 | 0.27 | 238 |
| line 60,000 | 0.28 | 0.26 | 4.29 | 0.43 | 263 |
| window 20x32 | 0.21 | 0.29 | 0.57 | 0.52 | 272 |
| window 200x320 | 0.35 | 0.57 | 4.98 | 0.56 | 318 |
| window 1000x1600 | 12 | 5.77 | 158 | 23 | 280 |
| max, box | 0.11 | 0.26 | 0.35 | 0.38 | 224 |
| min, box | 0.07 | 0.18 | 0.25 | 0.36 | 240 |
| sum, box | 0.08 | 0.16 | 0.31 | 0.24 | 185 |
| mean, box | 0.07 | 0.16 | 0.24 | 0.26 | 221 |
| max, domain | 0.08 | 0.16 | 0.36 | 0.35 | 224 |
| layout | 0.11 | 0.16 | 0.48 | 0.30 | 234 |
| volume | 0.09 | 0.12 | 0.34 | 0.34 | 224 |
| gauge rows | 0.13 | 0.18 | 0.49 | 0.52 | 239 |
| gauge histories | 0.14 | 0.20 | 0.86 | 0.60 | 219 |
| parameters | 0.08 | 0.11 | 0.23 | 0.30 | 234 |
| set parameter | 0.67 | 0.75 | 0.80 | 0.84 | 182 |
| set | 0.79 | 0.71 | 0.74 | 0.74 | 175 |
| add | 1.14 | 1.17 | 1.93 | 1.25 | 199 |
| scatter 8x8 | 0.99 | 1.39 | 1.90 | 1.59 | 276 |
| scatter 100x100 | 1.99 | 2.17 | 2.73 | 3.37 | 260 |
| refine | 0.63 | 0.74 | 0.89 | 1.26 | 239 |
| release | 0.63 | 0.71 | 0.87 | 0.84 | 215 |
| reset | 1.16 | 1.25 | 2.35 | 2.05 | 293 |

The first run showed two gaps:

- **Arrays as JSON** took 14 times as long as the native link for a 200x320 window. Hence the binary form over HTTP. JSON is still
  slow, so it is written in slices of 8,192 numbers, between which the gateway serves others.
- **The command line** is all imports (these runs had no cached bytecode for the package). It also used 3.2 s of CPU for 0.2 s of
  waiting, because importing NumPy starts a spinning BLAS thread on every core, the ranks' included. It now asks for one thread, and
  uses 0.3 s. It no longer imports the launcher either. The median over all rows went from about 320 ms to 240 ms, though the
  machine was also less busy. NumPy is the largest import left, and the codec needs it.

## When every query reaches the agents

The script now nudges each request's position, and pins the roles to cores. 6 ms steps, a machine at a load near 15; 5 calls
for commands. The command line and `parameters` are still answered from the gateway's memory when they can be.

| Median ms | asyncio | blocking | HTTP | HTTP, binary | command line |
|---|---|---|---|---|---|
| probe | 0.27 | 0.27 | 0.46 | 0.47 | 229 |
| line 800 | 0.34 | 0.37 | 0.60 | 0.56 | 243 |
| line 60,000 | 1.11 | 1.17 | 3.80 | 1.35 | 250 |
| window 20x32 | 0.33 | 0.35 | 0.63 | 0.64 | 250 |
| window 200x320 | 0.63 | 0.64 | 4.35 | 1.15 | 250 |
| window 1000x1600 | 8.34 | 8.50 | 138; later 104 to 117 | 27 | 258 |
| max, box | 0.24 | 0.24 | 0.45 | 0.45 | 215 |
| min, box | 0.28 | 0.28 | 0.49 | 0.47 | 215 |
| sum, box | 0.24 | 0.27 | 0.47 | 0.45 | 216 |
| mean, box | 0.26 | 0.28 | 0.65 | 0.46 | 227 |
| max, domain | 0.26 | 0.28 | 0.48 | 0.47 | 216 |
| sum, domain | 0.43 | 0.48 | 0.78 | 0.73 | 213 |
| layout | 0.57 | 0.53 | 0.96 | 0.72 | 227 |
| volume | 2.11 | 2.08 | 2.60 | 2.75 | 205 |
| gauge rows | 0.78 | 0.83 | 0.99 | 0.87 | 235 |
| gauge histories | 0.82 | 0.82 | 1.20 | 0.83 | 210 |
| parameters | 0.06 | 0.08 | 0.20 | 0.20 | 198 |
| set parameter | 0.55 | 0.63 | 0.87 | 0.73 | 175 |
| set | 0.60 | 0.65 | 0.81 | 0.87 | 185 |
| add | 0.61 | 0.69 | 0.89 | 0.96 | 190 |
| scatter 8x8 | 0.83 | 0.71 | 1.02 | 0.89 | 195 |
| scatter 100x100 | 1.43 | 1.42 | 2.75 | 2.84 | 203 |
| refine | 0.55 | 0.57 | 1.27 | 0.82 | 201 |
| release | 0.61 | 0.56 | 0.77 | 0.78 | 166 |
| reset | 0.49 | 0.53 | 0.69 | 1.06 | 185 |

With `--wide`, one node of 32 ranks, a probe took 0.3 to 0.5 ms through the Python clients, a 200x320 window 0.7 to 0.9 and
`volume` 8 to 12. After a few dozen calls in a row `volume` rose to about 100 ms there, which I did not trace.

The slowest view for its size was `volume`, which is NumPy over stacks. A stack that a box holds whole now skips the test of
each cell, which took it from 3.2 ms to 2.1. JSON arrays and the command line's imports remain the largest gaps.
