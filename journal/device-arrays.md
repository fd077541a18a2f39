# Kernels ask a device for places

## The problem

A field had to be a NumPy array. A GPU solver could bind a function that fetched the whole field, keep that copy for the step, note edits with `on_edit`, and upload after `apply`.
With four 64 MB fields and an assumed 25 GB/s, that served 3.6 probes a second within the budget. On JAX, a field could only be watched.

## Reading

| Option | Outcome |
|---|---|
| A copy of the field on the host, filled only where questions look | Not built. Kernels would need no change, but each question runs twice, and the copy's pages add up to the whole field |
| Probes, lines and windows written again in each array library | Not built. Levels, ghosts, rounding at cell edges and blocks would exist twice, and answers must be equal to the bit |
| **The same kernels, on addresses that are not real** | Kept. A patch is given a base of its first cell's number, and strides that count cells. Where a kernel would copy from an address it writes the address down, and the list goes to the device. It took 30 lines of C |

A transfer has a fixed cost, so a boundary first rehearses its small questions against a stand-in, and fetches all their places at once. Eight probes, a line and a small window make one transfer of 328 cells.
A rehearsal that guesses wrongly costs only time, since whatever is missing is fetched when it is asked for.

## Reducing

The scan already works in tiles of up to 4,096 cells, and merges a summary of each. So the device is given the boxes that count whole, and returns their summaries. Ties, areas, globes and nested levels stay in the one piece of C.
Tiles that a polygon or a finer level cuts are fetched.

- Slices of the array would be the obvious way to reduce a box, but JAX compiles for each shape, at 200 to 300 ms on a CPU, and regions rarely repeat. So each box is laid in a row as long as a tile, and the count of rows is rounded up to a power of four.
  For the same reason an expression's numbers are arguments.
- A derived field's function is written for NumPy. It is called with wrappers that pass on a list of functions and raise for any other, after which the cells are fetched. The host derives each tile's winner again, so a maximum equals a probe at its position.
- Whole-array operations cost some forty launches and as many temporaries. For CuPy the same wrappers write lines of C instead, and one kernel does it all.
- Failures on the device fall back to fetching, which hid a bug: a tile with no cell that counted read beyond the array in PyTorch, and the answer was still right. The tests now fail on any fallback that they don't expect.
- In C, the solver's `survey` gives only the least, the greatest and the sum of each box. A position would be hard for it to get right, so the winning box is fetched.

## Streams

An array doesn't say which streams are working on it. `__cuda_array_interface__` and DLPack give the stream that is current when they are asked, which is wrong for a solver that has left its `with stream:` block.
An option to name the stream would be one more thing to get wrong in silence. So we wait for the whole device, before reading and after writing. The wait is timed with the fetch, so answers are spaced out for a solver that runs ahead of its device.

A stand-in with four 64 MB fields and 100 ms steps slept in that wait, while one client probed. No whole field was fetched in 300 steps.

| The wait | Probes a second | Added step time |
|---|---|---|
| 0.1 ms | 9.9, which is one a step | 1.0% |
| 20 ms | 1.1 | 2.3% |

## Writes

A gateway knows only the declaration, and the solver's function can't be called when it is bound. So to refuse a write before its ack, a field that can't take one must say `writable=False`, and the first step raises if it doesn't.
Changing the declaration for the solver was rejected, since a rank with no patches would then disagree with the others. What a setter is given is read back through the getter.

Writes first went by places too, which doubles what crosses. A box of one patch is now a slice. With PyTorch on the CPU and 4,096 cells each way, adding to 9% of the cells fell from 27 to 13 ms, and setting all from 48 to 7 ms.

## Frames and audits

A run's first frames are not charged to the budget. They are now left out if they would fetch over 1 MB. Later ones are paced by their estimated cost, like any copy. Bounds are ignored, since their audit reads every cell.

Arrays of JAX and PyTorch on the CPU are read in place. Sent the device's way, a maximum of speed over a million cells took JAX 30 ms on two cores, and a probe 0.19 ms.

## Compiling

A rank billed each answer by its own thread's CPU clock, but JAX compiles partly in other threads. The status, which uses the wall clock, showed the whole cost, while the asker paid for about half.
One client asked for the maximum of a new expression as often as it was let, for 150 s. JAX ran on the CPU by the device's way, with 25 ms steps and 0.4 s for each kernel. These are single runs on eight quiet cores.

| A reduction on a device is billed by | Added in all | In the first 30 s | After that | The status's mean |
|---|---|---|---|---|
| The thread's CPU clock | 8.1% | 14.0% | 6.8% | 8.6% |
| **The wall clock** | 3.9% | 7.2% | 3.1% | 3.8% |

The step that compiles is still 0.4 s longer. Compiling in a thread would need the cells fetched meanwhile, which for a large field takes as long, so it was not built.
No GPU could be had, so CuPy's kernels have still only been compiled, and never run.
