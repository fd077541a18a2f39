# One exact way to write through a setter

**The problem.** With a setter, `edit` gave a copy, and the library inferred when the write was over and what was meant. Bugs [700](bugs/bug-700-setter-drops-edits.md) and [1268](bugs/bug-1268-reactions-edit-misses-the-setter.md) list eight tries.
Each failed in the same way: a sound solver and one that loses a write make the same calls and leave the same bytes.

**The rule.** In `with target.editing(field) as values:`, the copy replaces the field as the block ends. If the solver has changed the field meanwhile, nothing is sent, and the command fails.
The solver now says when the write ends, so the block is the same in a handler, a reaction and the main loop. A handler's plain `edit` is such a block that ends with the handler.

A reaction's plain `edit` was the hard part, since an error in a reaction ends the job.

| Option | Outcome |
|---|---|
| Send the copy | It overrules a solver that stores its edit and then clamps it |
| Raise, or give a read-only copy | It ends that solver's job in mid-run |
| Fail every such command | It refuses a solver whose getter gives its own array, which is the common case |
| Fail only if the copy was changed | A write of the old value is lost again |
| Fail the command, and not the job, unless the field holds the copy's values | Chosen |

So no solver's state differs from before, and no write to a new copy is lost in silence. A reaction that stores its copy and then changes the field again is sound, and now gets `failed` with the cure, until it uses the block.
A buffer that the getter reuses can't be told from the solver's own array, so a plain `edit` of one stays a stated limit.

**Old logs.** Commands of format 5 still merge the copy's changed cells with the handler's own, and those of format 4 keep their loss. Only an edit of format 5 still gets the array that notes its assignments.

## JAX's shardings

A write flattened the array, set some places and reshaped it, and JAX chose the result's sharding. A step that named its shardings then raised, after an `applied` write. With explicit axes, the flattening itself was refused.
Naming the output's sharding would cure only the first. Each shard is now read and written on its own device, and the array is put together again with the sharding that it had.

A mesh that the solver has set is put aside meanwhile. Our first version did that with `set_mesh(None)`, which JAX 0.8.0 refuses, so it sets an empty mesh.
`tests/rank/bindings/device/test_sharding.py` passed with JAX 0.8.0 and 0.10.2, on four CPU devices. No GPU was tried.

## What a tester found

A model that had not written the change tested it. The change caused both finds.

| Find | Kind, and what it takes | Cause | Fix |
|---|---|---|---|
| A failed command of format 5 applied when it was repeated, which stops a resume | A refusal, after an upgrade. Its handler gave a cell its old value through `edit`, and also changed that cell itself | The array that noted assignments had been deleted | An edit of format 5 has it again, for about 30 lines |
| A write to a sharded JAX array in `pinned_host` memory failed | A refusal, for a solver that offloads a field | A shard's result is in the device's memory | The result goes back to the shard's kind of memory |

The log's outcome could have told a repeated handler to fail, with less code. But it doesn't say where in the handler that happened, so the solver's state could have differed in silence.

**What held.** We ran 800 handlers of up to four moves in each of formats 4 and 5, on f1502234 and on this code. 79 had differed, and now all agree in fate, values and calls of the setter.
180 combinations of mesh axes, partitions, ghosts, stacks, lists, donation and kinds of memory keep their sharding and values through a write, a block and a failed block. The 60 offloaded ones had failed.
