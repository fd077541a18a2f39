# A second search for waste, and where the growth is

Version 0.3.0 was to leave `src/livesteer` no larger than the 85,083 lines of f1502234. **At a515d205 it has 98,087, so the aim is missed by 13,004 lines, or 15%.** This search removed 97. [The first search](size-of-the-source.md), made 10,000 lines earlier, had removed 38, and it lists the features whose removal would save more.

Counts are from `git ls-files src/livesteer | xargs cat | wc -l`, so they include comments and blank lines.

## What went

| Change | Lines |
|---|---|
| Twelve methods of the blocking client are now derived from the asyncio client's, as twenty already were | -80 |
| One list of the settings that a moved or restored run keeps, one way for a shell command to connect, and no unread attribute in `Session` | -17 |

The first search kept those methods for type checkers' sake. With `ParamSpec`, mypy sees their whole signatures, and the generated reference is unchanged.

## How we searched

We ran vulture, and searched for repeated lines and for functions with like bodies. By the types that mypy infers, we listed the members and module-level names that nothing reads. We also listed arguments that are never passed, fields that are never set, and unused names in the console. Nearly every hit is public, is read by the C code, is loaded by name, or keeps a place in a stored record.

We read `cli`, `front` and `export`, the Fortran module, and parts of `client`, `launch`, `wire` and `log`. The rest had only those searches. We ran no coverage tool.

We expected the new features to have left their predecessors behind, and found none. The stubs that refuse `per_step`, `keep`, `skip` and `revise` are a few lines each, and name the cure. The other code for earlier releases that we looked at reads stored data.

## What we weighed and kept

| What | Lines | Why it stayed |
|---|---|---|
| The ranks' list of monitors in `RunPosition` | About 40 | It is no second opinion. Only the ranks know that they stopped a monitor for its cost, and which monitors a checkpoint has that is newer than a restored log. It is also a stored note. [conflicts](conflicts.md) has the details |
| The memory store, a local cluster's fault controls and routes, and a log member's command line | About 200 | Only tests and the fault harness use them, but those need them. Moving them would only change the count |
| etcd's gRPC transport, beside the JSON one | 86 | It is the only way into an existing etcd whose JSON interface refuses the client's certificate |
| `query` and `query_all` in both clients | About 30 | The blocking forms build the reply in the caller's thread, and not on the loop that other threads share |
| Writing and syncing a file, and opening SQLite with no locks, in about ten places each | 1 to 4 each | A helper would save no lines, and the order of the syncs differs between them |
| The client's checks of whole numbers, in four places | About 15 | They differ in whether they take `True` or `3.0`, so one rule would change what is accepted |
| `memfd_create` and `statx` through ctypes, and the PNG writer | About 60 | conda-forge's Python lacks the first, no dependency offers the second, and the third spares an imaging library |

No file was split. Six are over 650 lines. `wire/api.py`, `client/aio.py` and the Fortran module each list one interface. `rank/commands/commands.py` has 1,133 lines and several jobs, and should be split. It was being changed at the time, as were `applier.py` and `boundary.py`.

## Where the growth is

These are net lines since f1502234. Each file is counted under one feature by its path, so the rows are approximate.

| Feature | Lines |
|---|---|
| Conflicts, ownership and searching the history | 1,492 |
| `end_step`, commands that ride the reduction, and the ranks' monitors | 1,445 |
| Kept maps, final maps and reading an ended run | 1,424 |
| The AMReX adaptor, unsteered compiled solvers and the rest of `embed` | 1,344 |
| `write`, thin regions and setters | 862 |
| The checking mode | 852 |
| Branches, less the resume's skips that they replaced | 806 |
| The console and HTTP | 717 |
| Lazy exports and coarser gathers | 641 |
| The log's one home, and restores | 536 |
| Frames, memory limits and the agent | 488 |
| The budget | 292 |
| Files that these share, and smaller features such as the watchdog | 2,105 |
| **All** | **13,004** |
