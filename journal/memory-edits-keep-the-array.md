# An edit leaves the solver its array

| Option | Outcome |
|---|---|
| Keep replacing, and hold the old buffer until it is released | The command is still lost to a solver that keeps its variable, and nothing can tell |
| Write in place, and let frames lose the array | Every command would break the gathers under way, and a hung run could lack the field |
| Copy to another buffer, and map that at the solver's address | Chosen |

Each buffer already has a mapping of its own. So the two buffers exchange mappings, with one `mmap` each, and the solver's array
and every view of it stay valid. Frames name a place in the file, and keep the old pages. The editor no longer rebinds anything,
and the spares are gone.

The same move serves `close()`: lent arrays are mapped again as private, so no later write reaches the last frame or a forked
child.

Our first version took the new buffer from the common free list. A static field that is edited at every step then held three
buffers where it had held two, and an existing test caught that. An array now goes back to the buffer that it last left, if only
the older frame needs it.

**Cost.** Each edit of a published static field copies all of it, where it copied only the changed rows, and it maps two buffers
again.
An edit of one row in six took 0.5 ms of CPU for 4 MB, against 0.1 ms before, and 2.0 ms for 17 MB, against 0.2 ms (medians of 40, on a busy machine).
That was [too much for a solver that regrids](bugs/bug-281-tuned-case-loses-its-frames.md), so a large field that keeps being edited now gets a mirror.

Exchanging mappings was later [removed](registered-memory.md), since it changed the pages behind memory that others had registered.
