# The solver keeps its pages, and readers move

**The problem.** An edit of a published lent array [mapped other pages behind the solver's addresses](memory-edits-keep-the-array.md), and `close()` remapped every lent array as private.
A network card with an MPI window, or a GPU after `cudaHostRegister`, holds physical pages, and would go on with the old bed after an `applied` write.
A model showed it with `vmsplice` in the card's place: the solver read 5.0, and the holder of its pages read 1.0. [A real GPU](#on-a-gpu) later showed the same. No network card was tried.

| Option | Outcome |
|---|---|
| Warn in the manual | A solver can't know what its MPI library has registered |
| Remap only if no page is registered | We know of no way to ask that which covers every driver |
| Write in place, and let frames lose the array | Every command would break the gathers under way |
| Always copy lent static fields | Each regrid would copy the field, which was [bug 281](bugs/bug-281-tuned-case-loses-its-frames.md) |
| Save the whole array as one more record of former rows | A pinned frame would need a chain of whole copies, one for each later edit |
| Move the frames' slot to the copy, and have readers follow | Chosen |

Frames name a slot and a generation, and the control block gives each slot's offset in the file. The rank copies the array, and exchanges the two slots' offsets. It maps nothing.
A reader that finds another offset puts it behind its own read-only mappings, so every array that it has made stays valid. It checks the offset after reading, as it does the generation.
A slot moves once at most in a generation, so an offset can't return to its old value unnoticed, and every retry ends.

The price is that a read which the move overtakes is torn, where it used to be undisturbed. Each reader has to recover:

| Reader | What it does |
|---|---|
| A quick query | It already tried twice |
| A slow view | It starts again on the same pinned frame |
| A gather's stream | It sends that chunk again before its `Done` |
| A node that writes a store | It copies and checks each slab before it writes it, since its files are written once |

`close()` makes the same move for each array that a frame names, so the end of a run copies those once. With no room for that, the last frames lose the array, which the private mapping never did.
The arrays stay in shared memory afterwards, so the guard that gives a forked child its own copies now lasts as long as they do.

We expected this to delete code, and it added 74 lines, most of them in readers. Our first draft also forgot that a frame's form gave the buffer's whole size, which a copy need not have. It now gives the array's.

**Test.** `tests/rank/publishing/test_registered_memory.py`, and `tests/bulk/test_edited_fields.py` on real processes.

## On a GPU

`experiments/registered_gpu.py` ran once on an NVIDIA H200 with driver 580.178 and Linux 6.18. Its solver registered a lent bed of 8 MB with `cudaHostRegister`, under `livesteer run`. These are the bed's means:

| After | The solver | A kernel | A copy to the device | A gather |
|---|---|---|---|---|
| An `applied` set to 5 | 5 | 5 | 5 | 5 |
| Another, to 7 | 7 | 7 | 7 | 7 |
| `close()`, and the solver writes 9 | 9 | 9 | 9 | |
| The GPU writes 11 | 11 | 11 | 11 | |
| A control maps other pages there, as an edit used to, and writes 13 | 13 | **11** | **11** | 7, the last step's |

So the danger was real, and the pages now stay.

## What a tester found

A model that had not written the change tested it on real processes. Each step's frame had a copy of the bed as a witness, and the solver edited the bed at most steps, in rows or whole.

**A gather was torn, and looked whole.** This is a wrong answer, and this change caused it. It takes two edits of a lent static field after the gathered step: one of some rows, and another while the agent prepares the gather.
The agent undoes the first in a private copy. The second moved the array during that copy, so the copy got the solver's later values, and following the move afterwards could not mend it. The agent now copies again if the array has moved.

Undisturbed agents never showed it. So we stopped the agent for 5 to 40 ms at a time, for two minutes:

| Wrong replies | Before | After |
|---|---|---|
| Gathers of a mesh, points and an unstructured mesh | 5 of 1,396 | 0 of 1,436 |
| Streams, and stores that nodes wrote | 0 of 210 | 0 of 213 |
| Quick and slow views | 0 of 6,488 | 0 of 6,796 |

**What held.** Those runs ended with `close()` and writes to every array while clients still read. A forked child's writes after `close()` did not reach the parent.
With room for three arrays of 16 MB and no more, the last step lost one field at `close()` and said so, where f1502234 kept it. We left that, since the only other way is to change the array's pages.
