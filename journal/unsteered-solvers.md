# A compiled solver that nobody steers

## The problem

A site that links Livesteer into a model pays for it in every job, and most jobs are never steered. Each rank started
Python in `livesteer_attach`. A missing environment ended the job, and a missing libpython stopped it before `main`.

A program that attaches, declares a parameter, takes one step and closes, on one rank. Three runs each, on a busy machine:

| | CPU time | Resident | Calls that name a file (`strace`) |
|---|---|---|---|
| f1502234 | 251 to 614 ms | 39 to 42 MB | 2,838 |
| Now | 0.9 ms | 10 MB at most, which is the launcher's own | 8 |

## Options

Such a run must still reduce, give the solver its parameters, and save them. Only the last option was built.

| Option | Why not |
|---|---|
| Start Python at the first `livesteer_get` | Nearly every solver reads a parameter before its first step |
| Start it at the first checkpoint | Every production job saves, so a missing environment would end it hours later, at the worst moment |
| Parse and check all declarations in C | The rules for types, ranges and regions would be written twice |
| Write the library's own checkpoint from C | A second writer of a stored format, and a reader of MessagePack too |
| **Keep each value as the text that declared it, and answer only plain readings** | Chosen |

`unsteered.c` splits a table at its commas, and reads numbers, flat lists and text with no escapes. It refuses nothing.
Whatever it can't answer goes to Python on that rank alone, which gives the answer or the usual error. That needs no
collective, since the reductions stay in C. Its checkpoint is those texts. The bridge turns one into an ordinary
checkpoint by declaring the objects in a run of one rank, so a steered job can resume from it.

The ranks must choose alike, and a job may mix compiled ranks with Python's. Every release begins with a minimum of one
more than the number of ranks. A rank that needs no Python gives two more, so the choice takes no extra collective.

The shim finds Python's functions with `dlsym`, so the program no longer names libpython to the loader. That also
replaced the trick by which a plugin made libpython global.

## What it costs

- An unsteered run no longer checks its declarations. `LIVESTEER_CHECK=1` does, and the tests of mistakes and environments now set it.
- About 210 lines of C. The first scanner misread dotted keys and text in triple quotes, which are both valid TOML.
  The test therefore compares all that a program prints with and without Python.
- A change of a parameter's unit between two unsteered jobs is not noticed.

## A library for a site

The library stays static, and is built by `livesteer config --install`. A shared one would let a site change Python under
programs that are already built, but it would be one more file that every job needs in order to start.
