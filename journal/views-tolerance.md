# Windows with a tolerance

Windows are 92% of the standard load's bytes, and on 128 machines bytes on the links set the slowest waits. Lossless packing gained only 1.2 times.
So a client may say how wrong a sample can be, and the kernel that reads the cells packs them (`native/rounding.c`). Both lanes run that kernel, and
stations and gateways pass its parts on unopened. For HTTP and the WebSocket the gateway unpacks, as it paints every window for them.

## The step is a power of two

The obvious way is `round((value - low) / (2 * tolerance))`. Its subtraction, division and product each round, so the bound needs a margin that depends on the values,
and the result depends on `low`, so on which rank held the cell. With the greatest power of two that is at most twice the tolerance, only the rounding itself is inexact.
The bound then holds by construction, a float32 stays one, and placement changes no bit. It costs half a bit a sample on average. The tests check it in exact fractions.

`dtype="float32"` would round a second time. So with a tolerance the values travel in the field's own type, and become float32 only if that changes none.

## Packs of 128

Each has its own least value and width, so a smooth field takes fewer bits than its whole range needs, and one blown-up cell spoils one pack. NaN and the infinities are three more codes,
so dry land costs no more than water. Differences and LZ4 gave 7.3 times on 16-bit samples in a prototype, which is no better, and would need a library in the kernel.

`python -m experiments.window_tolerance`: 292 of the standard load's windows of `level`, warm, on a machine that other work was using. Compare within a row.

| | Exact: kB; µs to answer; to unpack | At 1 mm |
|---|---|---|
| First try: packs of 64, ranges found among doubles, one stream of bits | 257; 96; 27 | 36; 249; 115 |
| **Codes from the bits of `value + shift`, four streams of bits** | 257; 152; 42 | 36; 198; 79 |

I had guessed 1.5 ns a sample for the first try, and it took 4.8, which is about what sending the saved bytes costs. The second takes about 1.4, with SSE2 only. A tolerance of 1 µm gives 75 kB, and 1 cm 24.

**Left.** A part's rectangles are not packed: 10 bytes each, and 25 or more for the part. A whole-domain window over 4,096 ranks has about 16 samples from each, and gains far less; so does one over scattered patches that hold a sample each.

## The console

It asks for a 4,000th of the last picture's range, as float32, which also halves its own link's bytes. A tolerance from the colour scale alone would have hidden a small signal in a field that began flat, so the
data's range counts too, and a picture whose range has collapsed is fetched again. Readouts and CSV files promise true digits, so the map is exact while the pointer is on it or the run stands still.
