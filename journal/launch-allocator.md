# malloc's thresholds in steering processes

A window reply is half a megabyte, and passes through several buffers of that size: the parts, the merged array, the
encoded frame. By default glibc hands such memory back to the kernel when it is freed, so the next reply faults it in
again.

The trial built four 128 kB arrays, joined them, framed the result with `wire.link.frame`, copied it and decoded it,
2,000 times. Three alternating runs, in a virtual machine on a shared 32-core host:

| Setting | Median time | Page faults each |
|---|---|---|
| glibc's defaults | 1,517, 1,336 and 1,499 µs | 594 |
| `M_MMAP_THRESHOLD` 8 MiB, `M_TRIM_THRESHOLD` 32 MiB | 79, 79 and 60 µs | 0 |

This is the worst case for the defaults: in a loop that holds nothing else, every free leaves the top of the heap empty
and trims it. A real gateway's heap is less tidy, and the gain there was not measured apart. Nor were the two thresholds
tried apart, or at other values. They are chosen so that replies of a few MB stay in the heap, while a process keeps
only a few tens of MB that it isn't using, against a target of 150.

`launch.system.prepare` sets them with `mallopt`, in the steering processes only. Environment variables would have
reached the simulation too, and changed the bare run that overhead is measured against.

The same place limits malloc to two arenas and BLAS to one thread, and `settle` freezes the collector's view of imported
objects. Those three are precautions, with no measurement behind them here.
