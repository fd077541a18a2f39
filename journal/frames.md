# Frames without locks

## The problem

An agent reads a rank's arrays while the rank runs on. The rank may never wait, the agent may die or freeze at any
moment, and Python has no atomics.

## Decisions

- **One sparse file for each rank,** mapped once by each side, with pages allocated buffer by buffer. A file for each
  buffer would have meant opening and mapping at regrids. Allocating first turns full shared memory into an error that
  the rank can step around; on a full tmpfs the independent check saw no SIGBUS and the same checksum.
- **Generations, checked after reading.** The rank bumps a buffer's generation before reuse. Only the arrays that a
  query touched have to be intact. Patch tables are copied and checked first, since kernels take raw addresses from them.
- **Pins are only hints.** We first sketched a Dekker-style handshake, so that a pin could be relied on. The reader has
  to check the generation anyway, so a pin that loses the race costs one retry and nothing else. Pins are leases, and
  the rank overrules the shortest when too many are held.
- **One rank rings.** The agent names the rank that is furthest behind, and only that one writes to the doorbell. A
  node wakes its agent about once a frame, whether it has 4 ranks or 32.
- **Fences.** On x86 only the doorbell needs one, between a store and a load. On Arm a lock's release and acquire stand
  in for all of them. That is from the architecture's rules: nothing has been run on Arm.
- **Copy on write by rows.** Saltmarsh edits a few rows of two static fields at each regrid. Copying them whole was
  10 MB a rank. Earlier buffers are now kept and caught up by rows. We allow it only without ghost cells: a solver may
  fill ghosts without telling us, and a stale ghost would change its result.

## A wrong guess

We expected a third rotating buffer to be what lending costs. It costs nothing measurable. Small pages did: NumPy gets
huge pages and shared memory didn't, and the stencil ran 10% slower in it. The `speed-` entries have the cure.
