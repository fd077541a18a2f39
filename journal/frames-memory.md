# Which frames a rank keeps, and where

## The problem

A rank held three copies of each copied field, and mapped 320 GiB, so under `ulimit -v` it could not be seen. Frames also
left out fields that nobody was reading, and those were the ones missing when a run hung.

## Keeping by proof

Every frame now has every field. A rank keeps its newest frame, and the newest that the ballot has shown all ranks to have
finished. The frame before that gives up its buffers when the next one needs them. So two copied frames are enough, and a
run that hangs, or one of whose ranks has no room, still has a whole one.

We first meant to let the older frame go as soon as the newer was proved. A solver that reduces at the start of its step would then
overwrite it before the gateway had heard of the newer one. So while every step is kept, it stays until the next frame.

That still took a step from every frame's life. In the simulator, queries whose trip lasts about a step lost their frames, and
overload tests failed. Buffers of up to 1 MB now stay for three frames, which costs next to nothing.

Saltmarsh with 488 patches a rank and a few commands a second, where a buffer is 4.6 MB and the bare run has eight:

| | Buffers in shared memory | Over the bare run |
|---|---|---|
| Lent | 14 | 19 MB |
| Its own memory | 10, which is two frames of five fields | 54 MB, of which the library is 8 |

Lent memory is three third buffers, and three spares for the two static fields. A static field needs a second spare only
when it is edited again before the frame after its last edit is proved. Overwriting the older frame then would save it, and
would lose the one frame that is known to be whole, so we didn't.

## One mapping for each buffer

The file is still sparse, but each side maps only the buffers in use, with half as much again to grow into. Python's `mmap`
keeps a descriptor for each mapping, and an agent of 32 ranks would have run out. So an anonymous mapping owns the
addresses, and the file is put in its place. Huge pages are asked for through a temporary mapping.

The same trick serves a rank that finds shared memory full. Its control block starts as private memory, and is moved
into the file at a later frame without changing its address, so nothing that refers to it has to know. Until then an empty file, which
needs no page, tells the agent why the rank is missing.

## Forks

A child that saved a lent array saw later steps, and its writes reached the solver. A copy made in the child would race
with the parent. So the parent copies its lent arrays just before `fork`, and the child puts those bytes in private memory at the same
addresses. A fork that doesn't go through Python is not covered.
