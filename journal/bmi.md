# A BMI model is a solver with getters and setters

A prototype kept a buffer for each variable, marked edits with `on_edit`, and called `set_value` after `apply`. A command was thus `applied` before the model had seen it, whatever the model then did.
The driver binds `get_value` and `set_value` as [an immutable array's](device-arrays.md#writes) getter and setter instead. A write reaches the model inside its command, and fails if it is refused or ignored.

| Question | Choice | Why not otherwise |
|---|---|---|
| `get_value_ptr`? | No | It would save a copy, but is optional, may be stale after `update`, and passes by what `set_value` does. Landlab's sets boundary conditions there |
| When are variables described? | After the first `update` | The prototype failed on a model whose variable changed size after `initialize` |
| Nodes of a uniform grid | Cells of a mesh | As vertices, sums would suit walls better, but a probe would interpolate where raster models think of cells |
| Scalar inputs | Parameters, sent on by a reaction | Sending them after `apply` can't fail the command. A command of our own would not be a stock `set` |
| Buffers | Either the one given, or the array returned | Landlab returns its own arrays for grids, with one row for each face, and a count of nodes for each face that has the wrong length |

With a generic configuration, 29 Landlab components ran on a raster and 20 on hexagons. All their 247 variables were shown, and equalled the components' own.
A model whose `update` took 12 µs paid 19% for its boundaries, and its user has no loop to change. `--updates` is for that.
