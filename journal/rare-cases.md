# Rare cases, and details that the manual leaves out

By commit 57c8585, the README and the manual had grown to 34,700 words. Each fix had added a clause, until a researcher couldn't find the usual
case among the rare ones. Shortening the sentences only made them harder to read.

So the manual now gives the usual case in whole sentences, and its reference is generated from the code, where it can't fall behind. Rules that
few will meet, or that an error message already explains, were moved here in their old words. They held at that commit, and are not kept up to date.

## Solvers

An array that carries a unit, as unyt's and Astropy's do, must be in the declared one. Nothing is converted.

A derived field is never stored. `derive` is an [expression](../docs/concepts/views.md#expressions) of stored fields and earlier derived ones. With `inputs`, it is instead an elementwise `"module:function"` of those stored fields, which is slower.

**An id must name the same point for the whole run**, on any rank. Points that move look just like points that are renumbered, so declare
moving points with `ids=True`. Without that, requests by id are refused once a point has moved. If the solver renumbers its points, declare them with
`ids=False` and give only `positions`. Clients then choose points by region, and requests by id are refused. A ghost is then written if its own position is in the region,
so a periodic image needs ids to be written with its owner.

Parameters are the same on all ranks, so a solver that assigns to one does so on all. Status names any that was assigned differently,
but doesn't see a write inside an array parameter, so assign the whole array. A number takes the parameter's type. A fraction for an `int` raises `UsageError`
before the first boundary, and later makes the parameter a `float`, for clients too.
A rank that declares them later starts from what their
commands have set. Read `breach["inflow"]` after `apply`. [The page on views](../docs/how-to/extending.md#your-own-view) lists
what a `Param` can say. A default may be infinite. Clients may give an array parameter any shape, and see up to 16 MiB of
an object's arrays. It keeps the dtype of its default, or one that the solver has given it and that can hold it; with neither, it arrives as sent.
In a run that an earlier release began, only a default fixes the dtype.
A run that takes checkpoints must declare all parameters on rank 0. If the solver assigns to some that another rank lacks, save rank 0's checkpoint.

The handler runs once on every rank that has the object, in log order, and may communicate. For replays to match, it must
  depend only on its arguments and the simulation's state. `steering.index` is the command's index in the log, or for a scheduled action its schedule's. `steering.log_format` is below 4 if an earlier release logged it.

It may return how many pieces it touched. If it takes a region and all ranks return 0, the outcome is `missed`.

If a handler raises, the outcome is `failed`, the rest of its group is left out, and the run goes on. Its work is not undone, and the outcome's `changed` names the fields that it edited.
  Ranks that wait for it in `steering.agree` get an error. Nothing can free them from a collective of your own, so a rank on which it raised ends the job if the others haven't finished it 60 s later.

If only stock commands come before it in its group, they are taken back, and the outcome is `undone`. They stay if a reaction has run or if, on any rank, it has called `edit`,
  changed the layout or the patches that they wrote, or deleted their object.

Array arguments are the handler's own, to keep or write to.

An effect is your word for what a command invalidates. `apply` returns the effects of the commands that it ran, plus
`"applied"`. The set is the same on all ranks, so it may guard a collective. `steering.react(effect, function, per_step=1)`
runs the function straight after such a command, as a regrid needs. Once it has run `per_step` times, later commands wait
for the next step. If it raises on any rank, the command is `failed`, the step's other commands finish, and `apply` raises on all ranks.
The next `apply` returns their effects. A rank that has waited 60 s for the others after such an error ends the job.

Give `apply` the time. While an action waits for a time, the ranks compare theirs at each boundary, and the least counts. They meet for that only near the moment,
unless their own communicator lacks `overlaps`: ranks that drift then lose time at every step, which status shows as upkeep.
If `apply` has no time, a schedule for a model time is rejected.

A solver with no reduction leaves out `agree`. The library then votes in the background over a few steps. If ranks drift apart it takes up to 2.5 s. Where that would slow them
by 3%, it takes up to 65 steps, or as many as fit into 1.5 s. Commands and replies take two or three such votes.

A field that has once taken a write can always take one, and neither `on_edit` nor a reaction raises. If one does, `apply` raises on that rank and the job must end. Nothing of that command is saved, so a resume applies all of it.

In Python, name any of your own commands whose handler never raises, as in `vouch_for_writes("water.refine")`, and it is spared one too.
Groups, commands with a `check`, and writes to points or to a nested mesh's polygons and thin boxes keep their reductions.

Regrids and rollbacks are writes too, but filling ghosts is not. Lists of patches are always copied. If shared memory
has no room, you get an ordinary array. `fork` copies these arrays for the child, and after `close()` they are ordinary memory.
Only the process that attached may call `apply`. Any thread may call `empty`, `share`, `release` and `writing`.

`water.edit(field, rows=None)` returns a field's array, made safe to write to. Call it before writing to a static field
or a published lent array. It is the same array, and kept steps are left with a copy. `rows` promises that no others will change, so that only those
are copied. Stock commands call it too. A function set as `water.on_edit` is given the arguments of each `edit` first. It may bring the array up to date. If it raises for a stock write outside a group, that is rejected on all ranks.

`checkpoint()` records commands, schedules, parameters and [tracks](../docs/how-to/history.md#tracks). Take it after `publish` or `close()`, together with the solver's state.
Call it on all ranks at the same step, and save rank 0's.

If a solver can't pass `last`, `close()` applies the waiting commands and returns their effects. Bring the layouts up to date before it, and
write the results and [the last checkpoint](../docs/how-to/resuming.md#repeating-a-closing) after it. After a `with` block, call it again for the effects. The last step is then not kept, so clients may get an earlier one, or the error `ended`.

Before its first step, a resumed solver must declare a name before it deletes it. If your start-up deletes a name only to clear it, do that `if steering.step < 0`.
If the checkpoint's object is to go, declare it and then delete it. Declare parameters in the units that the checkpoint has.
Every attempt must use the same step numbers. [The page on the log](../docs/how-to/resuming.md) says which checkpoints are refused.

### Arrays on a GPU, and immutable ones

The function may return arrays of CuPy, PyTorch or JAX, or any that offer DLPack or `__cuda_array_interface__`, as Numba's do. Those last are read through CuPy if they are on a GPU.
An array that can't change, such as JAX's, also needs a setter, which is given the new array after each write:

```python
water["u"] = lambda: q["u"], lambda new: q.update(u=new)
```

With no setter it must be declared with `writable=False`, or the first step raises `UsageError`. This has been tested with JAX and PyTorch on the CPU, and is untested on a GPU.

| Request | What crosses to or from the device |
|---|---|
| Probe, line, window | The sampled cells. On a mesh of boxes, a step's small ones share one transfer for each field |
| Maximum, minimum, sum, mean, area | A few numbers for each 4,096 cells, and the cells at a polygon's edge. Except on CuPy's contiguous arrays, it borrows a few hundred MB of the device's memory |
| Stock write | The cells of its region. In a group that could be taken back, the patches that it touches |
| Views of points, and reductions of an unstructured mesh | That field |
| Gather, your own view, the last step | All fields, as often as the budget allows |

- **Streams.** Before it reads and after it writes, Livesteer waits for all of the device's work, so the solver may use any streams. The wait counts against the budget.
  Finish the step before calling `apply`, as fetching the next `dt` does, or few queries will be served. A step with no request never waits.
- **Expressions and derived fields** are reduced on the device too, if the function uses only NumPy's arithmetic, common ufuncs, `where` and `clip`. Otherwise, and for 64-bit integers, the region's cells are fetched.
- **Answers** are those that NumPy arrays would give. Only rounding can differ: in a sum, or where a derived value is within a bit of a threshold or of a rival.
- JAX compiles each new kind and size of request once, which is charged to the budget. Bounds are not used.
- In a handler, `target.edit("u")` is the device's array. With a setter it is a NumPy copy, whose changes are sent back.

### Bounds

`set_bounds(field, high=None, low=None)` takes one true bound for each row, or a function that returns them when needed, for the next `publish`.
Any command in between ends them. Maxima and minima then read only the patches that could win. A patch with an infinite or NaN cell needs such a bound.
If a patch that is read exceeds its bound, the node reads all. A false bound on any other gives a wrong answer until the rank finds it. The rank compares all of a field's
bounds with its cells before it first uses them, and then 1 MB a second for each core (30 patches, for a list). If one is false, it says so in the status and stops using them.

### Mistakes

A wrong declaration, a bare array for a field that changes, a call out of order or ranks that disagree raise `livesteer.UsageError` at once or
at the next vote. So does an array that is missing, masked, in another unit or the wrong shape at an object's first kept step. The following never end
the run. They are logged, and `livesteer status` shows them.

| Mistake | What happens |
|---|---|
| Later, an array doesn't fit, or its function raises | Queries get the error, and stock writes are rejected on all ranks. After `vouch_for_writes`, a write ends the job instead |
| A write with no `writing` or `edit` before it | Once found, the field is copied into every kept step, and replies are right again |

Until such a write is found, replies can be wrong. A large one is found at once. For a small one, it depends on the array:

| The array | The write is found |
|---|---|
| Ordinary and static, under 256 kB (in up to 64 patches, for a list) | At once |
| Ordinary, static and larger, from Linux 6.7 | At once, if it is one block of memory that has not been bound or edited twice in the last 10 s or so, and doesn't keep being written unannounced, even in its ghosts or spare rows |
| Any other ordinary static one | Within half a second, plus one for each 4 MB of the rank's static fields |
| Shared, if every step writes before `writing` | At the first step that is read in place |
| Lent or shared, if the writes begin later | Within about a second for each megabyte. If only every fifth step writes, five times that on average |

These searches take a fixed share of each core, so with four ranks on a core they take four times as long.

Nothing can find a function that returns the wrong array, a square patch that is transposed, or an `ids=True` that is untrue.

## Grids and triangles

A patch's array has the faces on both of its sides. So a `face_x` array is one longer in x than one of cells, and neighbours each have a copy of the face between them.
A code that keeps one face for each cell takes the first from a ghost. The two walls of a periodic axis are separate faces, each with half the weight, and a write to one doesn't reach the other.

A **1-D mesh** has `domain=(x0, x1), cells=(n,)` or `coordset=[x]`, and 1-D arrays. Clients give a point as `x`, several as `[[x0], [x1]]`, and a region as `(x0, x1)`.
Replies, gathers and handlers see one row of cells, a unit wide and centred on y = 0.

C and Fortran have `livesteer_rectilinear`, which takes the edges of all axes end to end, as in [this program](../tests/embed/grid.c) and [this](../tests/embed/grid.f90).
Its options, and those of `livesteer_mesh`, may say `ghosts = [2, 2, 0], levels = 2, ratio = [[2, 2, 1]]`.

Coordinates that fall or vary across another axis raise `UsageError`. Declare a flat curvilinear grid as quadrilaterals. Layers that follow the terrain can be declared only by their own
coordinate, such as sigma, and volumes then need the depth: `sum("temp * depth")`. A coordset has up to 16,384 cells along an axis, and a stretched axis up to 2^20 at its finest level.

`connectivity`: A row for each cell, with its 3 or 4 vertices in order round it, either way. A triangle among quadrilaterals repeats one, or has its fourth masked.

A rank reads the values at all corners of its own cells, so ghost vertices must be up to date at `publish`. Ghost cells are never read.
Give hanging vertices in 64 bits, or rounding leaves slivers in which cells overlap.

C has `livesteer_unstructured` and `livesteer_set_topology`, as in [this program](../tests/embed/cells.c).
[Fortran](../tests/embed/cells.f90) has the same calls, and numbers vertices from 1.

These raise `UsageError` with the cause: a 3-D domain or a varying z, cells with other numbers of corners, a quadrilateral that isn't
convex, a vertex outside the domain, values on edges, and a cell that crosses the seam of a map in degrees. Give that one its own vertices, such as 181 for -179.
A periodic mesh likewise needs vertices on each side.

### What clients get on such a grid

Each value fills a box. A cell's is the cell, and a face's reaches to the centres on either side. So every field has one value in each half of a cell, or quarter or eighth, and nothing is interpolated.

| | Rule |
|---|---|
| `probe`, `line`, `window`, `flux`, tracks | Each field gives the value whose box holds the sample. A probe's `position` is where that value is |
| A region selects | The values whose positions it holds. Those on the domain's walls count as just inside it |
| `sum`, `mean`, `area` | Each value is weighted by its box, so a face that two ranks share counts once. If any field is staggered, the reply has no `count` or `plain` |
| Mixed expressions | They are worked out in each part of a cell. So the sum of `u*u + v*v` is the usual one on a C-grid. Along an axis where their fields differ, their position is the cell's centre |
| `where` | It keeps the parts in which it holds. So `max("q", where="h > 0.01")` is over the faces beside a wet cell, and in a sum a face on the shore has only its wet side's weight |
| `valid` | Where any field that is read has no value, samples are masked, reductions leave it out, and gathers have NaN. Stock writes pass it by. Such a field is read as float64, and `tolerance` doesn't shrink its windows |
| `set`, `add`, `scatter` | They write every copy of a selected face. An outcome that reports clipped values counts each copy |
| `scatter` | An array's elements are of one size, and each value takes their mean over its box. That keeps the integral, except on land and on faces where levels meet. With `resample="cells"` they go in one for one, on a mesh with one level. An array that could mean either is refused until you say which |
| `gather` | Its fields must share an association. Each patch has the faces of both sides, though `lo` and `hi` count cells. `.nc`, `.zarr` and `to_xarray` have the true coordinates, and on one level it can be scattered back |
| Your own view | `stack[name]` has the field's own shape. `mask`, `centres`, `spacing` and `cell_area` are the cells', and the last two are arrays if the mesh is stretched |

A format that would misplace a gather is refused; save a window instead. GeoTIFF takes no stretched mesh. VTKHDF and yt take only evenly spaced cells with one ratio for all axes.
Staggered values of several levels go only to `.zarr`. A scatter of an unevenly spaced xarray is refused too: give its `.values` and `resample="cells"`.

For the same number of cells, a rank's mean costs about twice a uniform one's on faces or if y is stretched, and three times on vertices, with a mask, or if x is stretched too.
A window costs up to twice as much, and a probe the same. [The journal](staggered-grids.md#what-it-costs) has the figures and their method.

### What clients get

The [views and commands](../docs/concepts/views.md) are those of boxes, except `layout` and `flux`. Expressions, records and tracks work too.

| | A field on cells | A field on vertices |
|---|---|---|
| `probe`, `line`, `window` | The value of the cell under the sample | Linear in a triangle, and bilinear in a quadrilateral. Whole numbers are not interpolated: the corner with the greatest share gives them |
| A region selects | The cells whose centres it holds. A centre is the mean of the corners | The vertices that it holds, with any on a wall of the domain that it reaches |
| `max`, `min` | Over those cells | Over those vertices |
| `sum`, `mean`, `area` | Weighted by area, which is the true one on a mesh in degrees | Each vertex stands for its share of the cells round it, so the whole mesh's sum is the interpolated field's integral |
| `set`, `add` | Write the selected cells and their ghosts | Write the selected vertices on every rank that has them |
| `scatter` | [As on boxes](../docs/how-to/bulk.md#scatter), so by default the array's integral over the mesh is kept | Each takes the element over it. That keeps no integral, so you must say `resample="sample"` |
| `gather` | `value` is (cells,) | `value` is (cells, 4), by corner |

- **Edges.** A sample on an edge or a vertex belongs to the cell that starts there, towards greater x and y. On the mesh's rim it belongs to a cell that it touches.
  Neither depends on how the mesh is cut up.
- **Holes.** A sample in no cell is masked, and the reply is complete. An incomplete reply also has `unreachable`, which flags the masked samples that a missing node may hold.
  Cells can move, so that is all of them unless the node had reported that step.
- **Mixed expressions.** A sample's expression is worked out from its fields' values at that sample. A sum that reads both kinds of field, in `field` or `where`, goes by cells,
  and takes the mean of each cell's corners. So does a maximum, unless its `field` is wholly on vertices: that is refused.
- **Finding a cell.** A probe gives its `rank`, and its `row` in that rank's arrays, counted from 0. A gather's `patches` has those too, the centre as `position`, and the corners as `x` and `y`.
- **Your own view** gets `pieces.parts`, each with its `fields` and a `topology`. That has `coordset`, `connectivity` and `owned`, a pair of flags for cells and for vertices.

A gather holds the cells whose centres are in its region. `save` writes it to `.vtkhdf` as an unstructured grid. For `.tif` and `.nc` it is sampled on pixels as large as its
smallest cell, or larger if that would make over 4 million pixels and over four a cell. To choose the grid, save a window.

A gather can be scattered back, on any partition. Each value goes to the centre or vertex that it came from, as with `scatter(field, values, at=places)`.
If any of those is gone, because the mesh has moved or been refined, the command is `rejected`.

## What triangles cost

These are one rank's CPU times, in ms, for a million graded triangles or a million cells in boxes. A window has 200 by 320 samples.

| | Boxes | Cells, asked again | Cells, new | Vertices, asked again | Vertices, new |
|---|---|---|---|---|---|
| Window of the whole mesh | 0.33 | 0.77 | 5.5 | 0.84 | 8.5 |
| Window of a tenth of its area | 0.14 | 0.50 | 2.7 | 0.57 | 4.6 |
| Window of a thousandth | 0.06 | 0.29 | 1.4 | 0.39 | 2.9 |
| Probe | 0.06 | 0.12 | 0.30 | 0.14 | 0.30 |
| Line | 0.10 | 0.19 | 0.69 | 0.21 | 0.80 |
| Maximum | 0.14 | 1.0 | 0.96 | 0.54 | 0.55 |
| Mean | 0.09 | 1.0 | 0.86 | 0.56 | 0.51 |
| Mean of a hundredth | 0.10 | 0.27 | 0.89 | 0.23 | 0.89 |

The first question about some places must find their cells. A rank keeps what it found until `set_topology` is next called, in up to 16 MB and 64 bytes a cell.
So subscriptions, records, tracks and a map that stays put pay the price of asking again.

`set_topology` takes 35 to 70 ms, and its check for overlaps 40. After it, the first sample builds an index, which takes 75 to 110 ms and 18 bytes a cell, and the first sum takes 10 to 55 ms.
A scatter's mean takes 0.2 s, or 1.2 s for an array of 25 million.
All of this counts against [the budget](../docs/concepts/budget.md). If the mesh changes at most steps, call `set_topology` only when
`steering.looking` says so.

The figures are medians from `python -m bench cells`, on one core of a busy AMD EPYC virtual machine. `--shuffled` numbers the triangles at random, which makes a mean over a new region
about ten times dearer, and the index twice.

## Compiled solvers

In CMake, `find_package(livesteer)` gives the targets `livesteer::livesteer`, `livesteer::fortran` and, after `find_package(MPI)`,
`livesteer::fortran_mpi`. If the environment is not active, set `livesteer_DIR` to what `livesteer config --cmake-dir` prints.

A field is bound inside its object's **binder**. Livesteer calls that whenever it needs a field, so the solver may swap, move and free its arrays as it likes.
A binder only binds. It may run on some ranks and not on others, so it must not communicate. One function can serve several objects.
If it copies a field into a buffer and binds that, stock writes would be lost, so they end with an error. Declare such a field with `writable = false`.

### The calls

Objects and fields are named by text. Python's keyword arguments are written as the inside of a TOML table, on one line.

| Topic | In C | In Fortran |
|---|---|---|
| Arrays | One block, a pointer for each patch, or any strides | `call livesteer_bind("water", "level", q(1, :, :))` takes any section of a `target`. Add `patch=` to bind patches one by one |
| Callbacks | A handler returns the pieces that it touched, and a binder 0. Either may return `livesteer_fail("why")` | The same, as an integer function with no arguments |
| A command's arguments | `livesteer_get(LIVESTEER_ARGUMENTS, "depth", &depth)`; `livesteer_contains` tests positions against a region | `livesteer_get` takes every type |
| Effects | `livesteer_caused("dt")`, after `livesteer_apply` | The same |
| The last step | `livesteer_apply_last` | `livesteer_apply(step, time, last=.true.)` |
| Reading in place | `livesteer_allocate`, then `livesteer_writing` before each step's first write | The same, with `c_f_pointer` |

- Cells are counted from 0 and `hi` is exclusive in every language, as clients see them. Fortran's cells `1:nx` are `lo = 0`, `hi = nx`.
- With a communicator of your own that can send messages, attach by `livesteer_attach_copying`, as the MPI layer does.
- A derived field is an [expression](../docs/concepts/views.md#expressions): `depth = {unit = 'm', derive = 'level - bed'}`. Your own views are Python, found on `PYTHONPATH`.
- Floating-point traps are put aside during a call, and hold in your callbacks. SIGPIPE and SIGXFSZ are ignored unless you handle them.

### Fields on a GPU

In C and C++, `livesteer_bind_device("water", "level", read, write, survey, data)` gives a field three callbacks in place of a pointer. Each launches a small kernel on the solver's own stream,
and its time counts against the budget. [device.c](../tests/embed/device.c) has all three in CUDA.

| Callback | It does | Without it |
|---|---|---|
| `read` | Copies the cells at some indices to the host | |
| `write` | Copies values to some indices | The field must be declared with `writable = false` |
| `survey` | Gives the least cell, the greatest and the sum of each of some boxes | Maxima and sums fetch their region, as those of expressions and those with `where` always do |

### Values

A declaration says what the solver's variable can hold, and a client's value that doesn't fit is refused.

| Declared with | Clients may send | Read it into |
|---|---|---|
| A number as its default | Any finite number | `double` |
| `type = 'float32'` | Up to 3.4e38 either way | `float`, by `livesteer_get_float` |
| `type = 'int'` | 32 bits, unless `low` or `high` is beyond that | `int32_t`, by `livesteer_get_int32` |
| `type = 'int64'` | 64 bits | `int64_t`, by `livesteer_get_int` |
| `max_bytes = 16` | Text of that many bytes. Without it, as many as the default or the longest choice | `char[17]`, or `character(16)` |
| `type = 'array', max_items = 8` | That many numbers. Without it, as many as the default has | `double[8]`, or an allocatable array |
| `type = 'point'` or `'region'` | For a parameter, as many numbers as the default has, or `max_items`. For a command's argument, up to its object's dimensions, or three if that has no domain | `double[3]` or `double[6]` at most |

Reading a number or a text into a smaller variable is an error, whatever the present value is. Before reading a `nullable` value, ask `livesteer_given`.

The layer is tested with GCC, gfortran and MPICH, and both examples have run under Open MPI 5. Binding was also checked with gfortran 10 to 16 and Flang 22. [Performance](../docs/performance.md) gives its cost.

## BMI models

Those on the nodes of grid 0 are fields of the object `grid0`. Those on its faces and edges are in `grid0_faces` and `grid0_edges`.

| Variables | They become |
|---|---|
| Nodes of a uniform or rectilinear grid whose axes rise, in 1-D to 3-D | A mesh with a cell round each node, which reaches halfway to the next. So a sum gives boundary nodes a whole cell, which Landlab doesn't: leave them out with a region |
| Faces of such a grid in 2-D | A mesh |
| Nodes or faces of any other 2-D grid of triangles and quadrilaterals | An unstructured mesh |
| Edges, and all other grids | Points, whose ids are BMI's indices. An edge or a face is at the mean of its nodes, and a 1-D grid lies along y = 0. A rectilinear grid whose coordinates fall counts as another grid |
| Scalars and vectors with no grid | Parameters of `inputs`, which clients can set, or of `outputs`, which they can't |

A variable is not shown if it holds text or complex numbers, doesn't fit its grid, or has a grid that the model doesn't describe. Grids must not change during the run.

## Views

A position that is a quantity must be in the object's unit, or on a parameters object in the parameter's. A region selects the cells whose centres it contains. It holds its low edges and not its high ones, so neighbours never
share a cell. Points on the domain's walls, to within rounding, are in any region that reaches to that wall. Leave it out to select everything, or give one of these:

Polygons are united, holes are cut out, crossed rings are repaired, and whatever has no area is ignored. GeoJSON in another
coordinate system is converted to the object's `crs`, or refused with the cause. Its edges become curves, true to a twentieth of a cell or
better. A polygon's longitudes wrap. A box is always in the model's own coordinates, and doesn't.
GeoJSON that names no system may be in WGS 84 or in the model's, and is refused if it fits the domain both ways. On a mesh in longitude
and latitude, the simulation's own polygons are taken to be in the mesh's system.

A condition is 1 or 0, and anything but 0 counts as true. One that meets NaN is NaN, except that `and` is 0 if either side is.
  `where(depth > 0, q / depth, 0)` ignores the branch that it doesn't take.

A `where` that only compares fields with numbers, joined by `and`, needs no backquotes. It rounds a number to a float32 field's type, so `==` finds the cells that were set to it.

A 64-bit integer field is compared exactly with a whole number.

On points, vector fields are combined by component.

**`define`** is a logged command, so the name outlasts crashes and resumes, until `run.forget("hazard")`. In a shell it is
`livesteer define water hazard 'depth * (speed + 0.5)' --unit m2/s`. A definition keeps its meaning if one that it used is forgotten.
The solver's own views and commands can't read definitions. If the solver has its own `define`, write `run.define("water", ...)`.

**A sample** is the finest cell that holds its point; nothing is interpolated. A window samples the centres of its
pixels, and in 3-D cuts `axis` at `offset`, by default through the middle. Samples are float64, except that 64-bit integers
keep their type. The named argument `dtype="float32"` halves a window's size.

**`window(..., tolerance=0.001)`** lets each sample be off by at most that much, in the field's unit, all rounding included. NaN, infinities,
the mask and 64-bit integers stay exact. A range of 4,000 tolerances then takes under 2 bytes a sample from the nodes to a Python client, plus up to 10 bytes a patch.
HTTP and WebSocket clients get plain floats from the gateway. With `dtype="float32"` too, the reply stays float64 if float32 would add to the error.

A sample is missing if it is outside the domain, the polygon or every patch, or on a silent node. It is then true in
`mask`, and NaN (0 for integers). An unmasked NaN is the simulation's own. On nested meshes, a partial reply also leaves out coarse
cells that a silent node might cover, which is usually all of them.

**Maxima, sums and areas** take a condition, such as `where="depth > 0.01 and speed < 2"`.
They skip NaNs, and cells where the condition is NaN. An infinity counts: the maximum is then infinite, and says where.
`nonfinite` counts all of those, and `nonfinite_position` is the first. To leave out infinities, add a condition such as `level < 1e300`.
Ties go to the lowest z, then y, then x, and no result depends on placement.
They are refused if patches overlap, as are samples that lie in two. An overlap that arises on a silent node is found when it returns, and the status then names the steps in doubt. With the solver's `set_bounds`, a maximum reads only patches that could win.

**On a mesh in longitude and latitude,** areas are true ones in m², on the ellipsoid of its `crs`, and weight its sums and means.
A mesh whose `unit` is `degrees` and that has no `crs` is taken to be on WGS 84. A line's `distance` stays in degrees.

Values out of range, read-only fields and regions outside the domain are refused before the command is logged.
A write is `rejected` on all ranks if the field's array on any is stale, read-only or doesn't fit. So is a value that an array parameter's dtype can't hold.
Every nested level is written, and so are points' ghosts, with their owners. A mesh's ghosts await the solver's next exchange.

Each node's `evaluate` returns numbers, text, bytes, lists, dicts, unmasked arrays or `None`. It should keep no state, since
its answer may be discarded. `merge` combines those answers in any order and grouping. An optional
`finish(spec, partials, args, whole)` makes the reply, a dict with `value`. A node runs such views one at a time, beside its other work.

All `pieces` have `spec`, `step`, `time` and `count`, and those of parameters have `values`.

A mesh's `stacks(region)` yields patches of one `rank`, `level` and `shape`. `stack[field]` copies their interiors, as
  (patches, [z,] y, x), and `mask` marks the selected, uncovered cells. There are also `lo`, in cells of that level, and `centres`, `spacing` and `cell_area`, in the mesh's own coordinates.
  So on a mesh in degrees `cell_area` is in square degrees, where the stock views use m².

Points have `ids`, `positions`, `ranks` and `pieces[field]`. `select(region, ids)` finds rows, and `take(field, rows)` reads them.

A `Param` takes its type from its default, or from `type=`: `float`, `int`, `bool`, `str`, `region`, `point`,
`array`, `shape` or `field`. It may have `unit`, `low`, `high`, `choices`, `required`, `nullable` and `doc`.
A text may have `max_bytes`, and an array, a point or a region `max_items`. A command that exceeds any of these is refused before it is logged.

A derived field's function must be elementwise. It is called on float64 arrays, in agents or ranks, one call at a time.

### Views of points and parameters

Ghost rows are left out. Lists are sorted by id and cut at `limit`, and `total` counts every match.
An id that names no point is a `BadRequest`. For points that come and go, pass `allow_unknown=True`, and a complete reply lists such ids in `unknown_ids`.

View | `value`
--- | ---
`rows(region, ids, fields, limit=10000)` | Columns `id`, `position`, `rank`, and the `fields` named between commas (by default, all scalar ones)
`values(field, region, ids, limit=10000)` | An array, with `ids` and `positions`
`layout(region, limit=10000)` | Columns `id`, `position` and `rank`
`max(field, region, ids, where, component)`, `min`, `sum`, `mean` | As for meshes, but unweighted, and ties go to the lowest `id`. A vector field needs `component`

A parameters object has one view, `values()`.

## A GIS

The reply's `value` has the columns `name`, `value` and `nonfinite`, with `area`, `count` or `position` if that view gives them. `by` is the property that names each row.
A feature with no cells has a sum of 0, and a mean or extreme of NaN. The first query is slower, while the gateway checks the polygons.

`reply.contours(levels)` traces any picture: a window, a recorded one, or a [track](../docs/how-to/history.md), whose name stands for the field in a shell and over HTTP.
It gives a FeatureCollection with a feature for each level, whose polygons hold all that is above that level.
With `lines=True` it gives the lines at each level. Each feature's properties have `level`, `field`, `unit`, `step` and `time`.

`tiles(field, limits, hours=24)` gives an address that ends in `{z}/{x}/{y}.png`. Use it as an XYZ layer, or as the `ServerUrl` of GDAL's TMS service, with blocks of 256 pixels.
The mesh needs a `crs`. Colours run from dark to yellow between the `limits`, and whatever is not above the lower one is clear.

**A screen's tiles come from one step.** A gateway draws all of an address's tiles at one zoom from the same step, until 2 s pass with none asked for. The header `Livesteer-Step` names it.
So refresh a layer no more often than every 3 s, turn its cache off, and give each viewer their own address.
Tiles within 8 across and 5 up or down of a screen's first share 2 million samples. Those further off are drawn from a coarse picture of the whole domain, so for a large map [gather](../docs/how-to/bulk.md) a GeoTIFF instead.

## Gathers and scatters

A gather is whole, or it raises `Incomplete`, naming the nodes. It uses all the client's gateways, and outlasts the loss
of a gateway or station, but not of an agent. It fails after an hour, or if you take no chunk for a minute
or twice `timeout`.

`to_yt(length_unit, time_unit)`: `yt`: AMR with fields named `("stream", name)`, in the mesh's units. Give others if yt lacks those, or the mesh is in degrees. A field whose unit yt doesn't know is dimensionless. Refinement ratios must be powers of one number.

A raster holds the region's cells at the finest level gathered, with coarser cells repeated and NaN elsewhere. It
carries the mesh's `crs`, so a GIS places it. A system that TIFF has no keys for, such as a rotated pole, goes in `NAME.tif.aux.xml`, so copy both.
In NetCDF, integers that include their type's default fill value are stored in a wider type, or refused if they have 64 bits.
A partial gather has only `to_xarray()`, with `complete` 0 and NaN for what may be missing. If a raster is too large for memory, save a window instead:

The AMR forms suit thousands of patches, and make a 2-D mesh one cell thick. Patches are cut up where those readers
would otherwise count a place twice.

Nodes only create new files, within that folder, and only where the client can write too. Any other `out` is a `BadRequest`. A node that doesn't share the folder, or can't write there, is named in `Incomplete`.
A client that is killed leaves `NAME.unfinished-*`, which no reader opens. Delete it.

A mean or an extreme takes longer to apply than a sample: for a million cells, 30 to 170 ms against about 10, shared among the ranks. The finest arrays take longest.

As with `set`, the cells whose centres lie in the region are written. One that sticks out reads the array's outermost elements there,
so give a source a border of zeros, a cell wide. If the array's edge drops or adds over 1% of its integral, a `"mean"` is [`partial`](../docs/concepts/views.md#when-input-does-not-arrive). A polygon, or a box within `extent`, only selects cells, and is not checked.
With a box and no `extent`, `"max"` and `"min"` reach every cell that the box overlaps, and in one that it covers in part the old value competes.

An xarray `DataArray` goes where its coordinates and their CF `bounds` say, in whatever order they run, and longitudes wrap. For points, a coordinate `id` says whose each row is.
Nothing is converted. A `Dataset` gives its only variable, or the one with the field's name. A reply such as a window counts as a `DataArray`,
and so does a `netCDF4.Variable`; both need the extra `xarray`. `variable[:]` is a plain array.

| A `DataArray` is refused if | What to do |
|---|---|
| Its coordinates are uneven, curved, or in another system or unit | Reproject or interpolate it |
| Its system and the mesh's have different vertical datums, or its heights another unit than the field | Convert it |
| Its `bounds` are uneven, or can't be found in its file | Interpolate it, or pass its `Dataset` |
| Its coordinates are rounded by over 1% of a cell, as 32-bit ones can be | Compute them in 64 bits |
| Its z is a depth (`positive="down"`), and the mesh's `crs` has no axis of depth; or the reverse | Convert it if need be, and set `positive` |
| It has columns at both ends of the mesh's longitudes, and doesn't go round the globe | Scatter each part by itself |
| Its coordinates disagree with a region that you give | Leave the region out |
| It is one cell wide, and lies on neither the mesh's grid nor its own `GeoTransform` | Give the region that it fills |
| Its `units` are not the field's, in any spelling that UDUNITS knows | Convert it, and set `units` |
| It is still packed, by `scale_factor` or `add_offset` | Open it with `mask_and_scale=True` |
| It holds NaN, its no-data marker, NetCDF's default fill, or values outside its `valid_range` | Fill the gaps, or cut them off |

The last three hold for any argument, and for the members of a list. A pandas index that seems to hold ids, in another order than `ids`, is
refused unless it is named `id`. On a mesh, a table that is labelled with numbers needs its axes named `x` and `y`,
and labelled arrays in a list must have x last and no coordinates. Comparing units needs the extra `xarray`.

Any command's arrays may take 512 MiB each, and 1 GiB together. From a shell, pass `@FILE.npy`. HTTP and schedules can't
carry large arrays. The command is acknowledged once they are checked, and on the disks of most gateways. Later commands wait until
every node has fetched them, which can take minutes if agents share the ranks' cores. Applying them lengthens one step.
So a gateway lets in only two such commands, or 16 MB of them, ahead of what has applied. More wait, until their timeout.

Gateways keep large arrays in their `blobs` folders for resumes and replays, and refuse new ones beyond 32 GB, or
`LIVESTEER_BLOBS_GB`. An export of the log includes them. If every copy of a logged array is lost,
commands wait until it is sent again.

### What it costs

The [budget](../docs/concepts/budget.md) paces a gather, which is far slower if agents share the ranks' cores.
[Performance](../docs/performance.md) has the rates. The gathered step usually costs another copy of its fields in shared
memory. A solver that computes in its own arrays makes that copy on request, and the next gather waits until the budget
has paid for it, even beyond its timeout. So ask for several fields at once. If the budget has no room for the request itself,
the gather raises `Overloaded` after about twice its timeout.

For gathers, a node holds at most two steps of one field, and starts no new one once it holds four arrays. A further gather then shares a held
step, if its client has seen no later one, or raises `Overloaded` at its timeout.

## Clients

If a gateway fails, or lacks nodes that another reaches, the client moves within a second and repeats what was unanswered. It is never shown an
older step of the same attempt. If the simulation deletes an object and declares it again, look it up again: the old one refuses commands,
and queries too unless the declaration is the same.

Each [view and command](../docs/concepts/views.md) of an object is a method, and `help(water.window)` shows its arguments. `water.query("window", ...)`
and `water.command("add", ...)` take the name as text. If the simulation has its own argument called `timeout`, give it by position.
For a parameter of that name, call `set("timeout", 7)`. A point is x first, unless its numbers are named, as in a pandas row with `lat` and `lon`.
A box is read by its names if it is a named tuple, such as `(south, west, north, east)` or `(xmin, xmax, ymin, ymax)`. Names that aren't known are read by position.

If a node that may hold part of the answer can't be reached, the call raises `Incomplete`, whose `.reply` holds the rest.
`allow_partial=True` returns that reply instead. Each gap in `missing` has a `node`, `ranks`, `reason`, and a `region`
around all that the node holds, which is the whole domain if its patches may have moved. Missing samples are masked. If the run has hung, died or ended, `last_kept=True` accepts its last kept step, even if you have seen a later one or it lacks an applied command.

`subscribe` gives a view every `every` steps until the run ends, and whenever a node goes missing or returns. The gateway pushes the updates, and all who ask alike share one evaluation. A slow
subscriber gets the newest step, and `skipped` counts the updates that it missed. If a rank dies, it waits for a resume, which `livesteer watch` says on standard error;
or it raises `Unavailable`, if it has shown a later step than the last that was kept.

A group holds up to 256 commands. All of their checks run before the first applies, so stock commands apply all or not at all.
A stock command can still fail in the solver's `on_edit` or a field's function, or because an earlier command has deleted its object. After a handler, so can one with an unknown id or a region that finer cells hide. That ends the group,
and the stock commands before it are taken back, unless a reaction or a handler has run.
If the solver's own handler raises, the group ends there, and [only its stock commands can be taken back](../docs/how-to/extending.md#your-own-command).

`schedule` takes one command or a group. Its action runs once, at the first step that reaches its moment but for rounding, even if every steering process is dead. Within a step, actions for a step come before those for a time, each the earliest first. A schedule whose moment
has passed is rejected. Up to 1,000 may wait, each with 256 KiB of arguments at most.

`run.history(after=None, limit=100)` lists records with `.index`, `.command` and `.outcome`. A schedule's record is followed
by its action's, with the same index and `outcome.action` true. `run.outcome(index)` waits for anybody's command.

Each takes `--dir` (any `target`), `--token-file`, `--ca`, `--timeout`, `--json` and `--help`. Arguments go in their declared
order or as `NAME=VALUE`. Write a list with commas, and an array as `@FILE.npy`. A line that could mean two things is refused, as is `1,000`.
`query --out` replaces a file of that name, once the new one is whole. An `.npz` has the reply's `step`, `time`, `attempt` and `complete`, and each result; one whose name is taken is `result.NAME`.
If the simulation has an argument named like an option, write `timeout=600` for the argument, and put `--timeout` before the object's name.
Unless given `--no-wait`, a command waits until the next `query` would show it.

## HTTP

Arguments go in a JSON body, or in the query string unless they have an option's name. There an expression's `+` must be written `%2B`. `step_min=N` waits for step N.
`seen=ATTEMPT,STEP,INDEX` asks for nothing older than an earlier answer, and a command that has it never applies before that step. One whose step the run has not reached is refused. A gateway remembers that for each connection, so it matters
only across connections. A history of over 8 MiB is `cut`: it keeps its newest records,
or with `after` its oldest. So long a list of schedules must be read in pages, from `after=0`.

**429** `overloaded`: try again after `Retry-After`. A numbered command that has been refused for 20 s, with eight more behind it, is refused for good: the answer is `final`.

The same name and arguments get the first answer at any gateway, also after a crash, and nothing more is logged.
  The answer has the header `Idempotent-Replayed: true` if that gateway already knew the command.

The same name with other arguments gets a 400.

The log keeps the answers of the last 16,384 keys and clients. An older name is `forgotten`, and so is about one new name in 50
  once a run has used a million. To prevent that, pass `born`: the `position` in `/api/session` when you made the name.

### Subscriptions

The gateway pushes an update every `every` steps, and at least `interval_s` apart, which is 0.05 by default on a WebSocket. Over HTTP each is a line of JSON,
with at most 1 MiB of arrays; use `curl --no-buffer`. A client that falls behind gets the newest step, and `skipped` counts the updates that it missed. Check `missing` too.

An update has every command that its connection has had confirmed, so after a resume it waits for the run to catch up. Each subscription's steps are in order,
but another answer on the connection may be ahead of its next update.

A subscription ends with a reply marked `ended`, which may repeat the last step, or with a failure marked `final`, as when its object is declared in another way.
After any other failure it goes on.

## The console

Hatching marks a node that can't be reached, and magenta marks NaN or infinity. Where cells are smaller than the map's samples, the readout names the nearest sample's place.
While the pointer is elsewhere, the map asks for a [`tolerance`](../docs/concepts/views.md) that is too small to show in its colours. A readout or CSV that isn't exact says so.
A hung or dead run shows its last kept step, and a view that it refuses gets a button to ask that step.

**A record's plot has its whole past,** against model time. A gap breaks the line, is shaded red, and is named above the plot. In the CSV, its first and last step have no value.

**Any other plot lasts only as long as the page,** which samples it a few times a second and draws dots. Like an answer, it is of the present, wherever the slider is. A point set with a view `series(id)`, returning `value` and `steps`, is plotted
through every step. After a resume such a plot shows the new attempt, and its CSV has every attempt. It stays even if its object is deleted, and begins again if a name in its field is defined anew.

A command applies once, even after a double click. During an outage the console repeats it, even across a reload, until it is logged
or you press **Withdraw**. If you close the tab meanwhile, look in the history before sending it again. A browser's tabs at one
address keep one order: a command waits for the earlier ones of other tabs, and withdraws one whose tab has been closed, asleep or signed out for 10 s.

### Limits

| What | Limit |
|---|---|
| Gateways | The one that served the page. After a resume, [get a new link](../docs/how-to/security.md#links-to-the-console) |
| Updates | Five a second, one for records and alarms, and one in two seconds for a track. None in a hidden tab |
| A map | About 120,000 samples, 4,000 outlines, and 10,000 points or 500 over another object. A track of over 262,144 samples is shown with a stride |
| Plots | Eight. A live one keeps 500,000 samples, and it and its CSV say how many it has dropped |
| A record's plot | Past 20,000 steps it draws each stretch's least and greatest value. Its CSV has every step, up to a million |
| A forcing file | 4 MiB and 120,000 lines |
| A request | 1 MiB, and 256 KiB for a command; use [the Python client](../docs/how-to/client.md) for more |

[An example notebook](../examples/notebook/flood.ipynb) does the same work from Jupyter.

## The run's past

Together they may take half of [the budget](../docs/concepts/budget.md), and one that would pass that raises `Overloaded`. If they turn out dearer, subscriptions and queries yield first.
If upkeep leaves them less than half, they get that, or at least a quarter.
Beyond it the ranks leave steps out, evenly, and `gaps` or `steps_missed` says so. They begin with the tracks, or with the records and alarms if those cost more.
At steps under about 5 ms, take records less often or raise the budget.

`duration`: The sum of `time[n] - time[n-1]` over the steps n after `since_step` at which it held, rounded once.

`every` counts the steps that the solver publishes. With `every_time` instead, a record is due at the first step that reaches each further interval of model time.
One probe of many points is much cheaper than a record for each. A name that is used again starts a new series.

A value that is a table, or that changes its shape, is read with `recorded`, one reply at a time.

`step` is the first whose value is strictly beyond the limit. An array is beyond it if any sample is. `None` and NaN never fire.
That holds even if no gateway was alive at that step, for as long as the nodes keep their answers. `steps_missed` counts the steps
that could not be tested, and `status().problems` names an alarm while it can't be.

`then` is optional. It is checked when the alarm is defined, and logged once as a group, whatever crashes. It applies a step or two after the alarm's,
or once a gateway is back. `run.outcome(alarm.index)` says how it ended. A resume or replay repeats it at its logged step, and the alarm stays fired.
To arm one again, forget it and define it anew. A run may have 256 alarms at a time, and `series` reads an alarm's values too.

A tide or a hydrograph is one command. From its step on, `apply` sets the parameter from that step's model time, linearly between the points and to the end values outside them.
Whenever the value changes, `apply` returns the parameter's effects. That comes before the step's other commands, and a later `follow` or `set` of the parameter ends the plan.
Checkpoints hold the series, so resumes and replays get the same bits.

Until its series end, a run takes one more small reduction a step, so ranks with none of their own no longer drift apart.

From a shell, `livesteer follow breach inflow hydrograph.csv` reads a table in UTF-8, with any titles and headings above it. Commas, semicolons, tabs or spaces may separate the columns.
It takes those headed `time` and `inflow`, or else the only two, with the times first. `--columns` names others, and `--decimal` settles a number such as `1,234`.
Nothing is converted: `time (h)`, `time_h`, `Hours`, or `h` in a row of units is refused if the run counts in seconds.

The solver gets the commands' effects when the run goes on, so replies lack whatever it does between `apply` and `publish`. Tracks, records and alarms take the step only then.
A subscription shows the paused step once. If `apply` is given no time, a paused reply's `time` is NaN.

The ranks go on by themselves `at_most_s` after each stop, which may be a week at most, even if every steering process is dead. They also go on at SIGTERM, which the solver's own handler still gets.
Resumes and replays don't wait.

The branch starts from the checkpoint, and repeats the later commands at their steps, but for those that it skips. `--skip 17-40` leaves out a range.
After a skip, other commands may end otherwise than they did, and the branch's history says how. New commands apply once it has caught up.
An alarm's firing is such a command, so it is repeated even if you skip its cause. Skip both, and the alarm is armed again.

A branch of a run that `init` laid out has the same hosts. `--port` gives its first port on each, and otherwise it takes ports that are free on this machine.

### What a track survives

The ranks hold a track, and checkpoints keep it. Its values are the same to the bit however patches move, whichever steering processes die, and after a resume on any number of ranks.

- **Steps can be missed** if the budget is short, the object is deleted or a field's unit changes, a binding raises, or the model time goes back. `reply.problem` then says why.
- **Reading needs every node,** since any of them may once have held any place. In a partial reply, any sample may lack some steps.
- **Gateways store a copy** about once a minute, when the track is forgotten, and when the run ends. Backups carry it, and `last_kept=True` reads it if the run is dead or hung. They keep the last 64 tracks of up to 2 million samples.
- **After the run,** [start its roles alone](../docs/how-to/operating.md#on-one-machine) and call `run.tracked("water", "peak")`. Records and alarms can be read then too.
- **A forgotten track can be read** until its name is used again. Ranks keep the last 8, up to 16 million samples in all, and older ones come from those copies.

A run may have 32 tracks at a time, each with up to 16 million samples, and 128 million in all. A sample takes 16 bytes of the checkpoint, and a few times that of the ranks' memory.
On a nested or unstructured mesh, tracks add a reduction to each step.

### What is kept

The past is read from the gateways' disks, so reading it costs the simulation nothing.

- **A value that has been shown is on disk,** with several gateways on a majority of their disks. Any gateway serves it while a majority is up, and one that was down or is new copies what it lacks.
  A new disk counts towards that majority once it has done so.
  A lone gateway has the only copy, in its `--data`.
- **A gateway or station may be down for 10 minutes, and leave no gap.** Each node keeps its answers for that long, or until they take 64 MiB.
- **There is a gap** while an agent is down, after the first few dozen steps; if the budget is short; and if the view fails or its object is gone. `status().problems` names the last two.
- **After a resume,** a series has the steps up to the checkpoint, and then the new attempt's.
- **Each gateway keeps 10 GB,** or the `--store-size` of `init`, `run` or `demo`. Beyond that the oldest steps go, from all records alike.
- `livesteer backup`, `init --resume --from` and `livesteer branch` carry the records.

A run may have 2,048 records at a time, each with replies of up to 16 MiB. The ranks work out a record of the simulation's own view themselves,
so such a view must answer in one round, and a slow one slows the steps at which it is due.

## The budget

A connection may be a second ahead of the budget, and a user a second and a half, so bursts go through at once. If you go on asking for more:

1. Your subscriptions skip steps. All subscriptions together get what queries leave, and at least a sixth.

2. Your queries wait their turn. If more than 16 are waiting and more keep coming, they raise `Overloaded` within about 0.3 s. If the limit is the links from the ranks, the first refusals can take a second or two.

### What is measured

The ranks time what steering takes from them, and compare their readings once or twice a second. `livesteer status` shows the mean of the last few seconds.

| Counts | Doesn't count |
|---|---|
| Time inside the library's calls, whether it computes or blocks. That includes your handlers, reactions and bound functions | Waits for other ranks in `agree` |
| What [effects](../docs/how-to/instrumenting.md#offer-checkpoint-and-stop) add between `apply` and `publish` | Later work, such as computing on more patches |
| Time for which an agent, or another rank's library call, has a rank's core | Other ranks' own work, other programs, stations and gateways. Keep those off the ranks' cores |
| Waits in the library's own reductions, as far as every rank has them | An agent's time, as far as that rank still waits in `agree` afterwards; a call's, as far as its whole node does |
| 3% of the CPU time of an agent that has a core to itself, since it shares caches and memory | Anything while no rank is computing |

A late rank holds up its neighbours. So each step is charged the longest calls of any rank, and then the longest interruption of any.
On a node that usually waits for others, a rare long call is taken for a stall of the machine, and counts only if it makes its own rank the last.
With no `agree`, it is charged the most that any rank has lost, unless that rank is well ahead of the last. Status can then read two points high.

No clock shows the solver's caches going cold. So steering aims at a **target** of nine tenths of the budget, less 0.02 ms a vote:
4.5% at steps of 100 ms, and 4.4% at 25 ms. A lasting overload settles a little lower. After a calm spell, a burst of queries may use the last tenth too, for a few seconds.

### How it is divided

1. Upkeep, fresh frames, [tracks and records](../docs/how-to/history.md) and the agents' reports come off the target first, since refusing a request wouldn't save them.
2. Queries may have what is left. Commands always keep a third of it, and gathers and slow views a sixth. Each kind may use what the others don't.
3. If queries take more than their part, the ranks answer them at every second or fourth step, which is cheaper. That isn't done for one user's flood while others are asking.
4. Beyond that, gateways admit queries at a rate that the ranks set.
   A new overload is brought within the budget in about two seconds, and then pays back what it took beyond it.

For example, at 100 ms steps with 0.6% of upkeep, 3.9% is left. If commands take 0.9%, queries get 3%, or 30 ms a second. At 0.05 ms each on the busiest core, that is 600 a second.

Requests always get at least a quarter of the target, even if upkeep has used it all.

### Who answers a query

A **frame** is one step's data, kept in shared memory. The ranks choose between two ways of answering, by what a frame costs them.

| | The agents, from frames | The ranks, between steps |
|---|---|---|
| Used when | A frame at every step takes at most 2.5% of the time | Frames add over 3.5%, shared memory is full, or agents on the ranks' cores are using up the budget |
| Typical solver | [Shares its arrays](../docs/how-to/tuning.md#quicker-replies), or has a few megabytes a rank | Has large private arrays |
| A reply takes | Milliseconds | Until the step ends |

Steps under 15 ms get a frame every 50 ms. After frames have proved too dear, the ranks answer for at least 4 s, and twice as long each time.

Gathers and a simulation's own views always need a frame. When the ranks are answering, they copy one on request, and the next once that has been paid for.
To test a small run both ways, give its ranks `LIVESTEER_LANE=boundary`, or `both` to switch every 3 s.

Work that would be too dear at every step is done at fewer. These shares are for the default budget, and scale with it.

| Work | May take | Beyond that |
|---|---|---|
| Votes | 0.5% | They are up to 20 ms apart. With no `agree`, a vote is also spread over as many steps as keeps uneven ranks from waiting |
| Fetching arrays for answers, as from a device | 2%, or 3.5% while somebody subscribes | The queries of several steps share one fetch, and wait up to 2 s for it |
| Batches of commands | Their part | They are at least 20 ms apart. A batch of handlers ends after 50 ms, and a backlog of dear ones waits to be paid for |
| Frames that nobody has asked for, after a minute with no request | 0.2% | One is copied now and then, within 0.1%, so that a hung run can be inspected |

### Commands

Commands have a part of the budget that queries can't take. At the default budget, a user may be 125 ms of commands ahead of it.
Beyond that, a command waits before it is logged. The Python clients keep trying until its timeout, and then raise `Overloaded`.
A dead run acks about 0.25 s of commands from one connection, which apply when it is resumed.

A handler may run only so fast, as when its reaction has a `per_step`. So a user's calls of it are acked at most eight steps ahead, or six calls.
The log has one order, and later commands of other users apply after those.

### Dear requests

A request is **dear** if it takes more than 20 ms, as a regrid or a slow view may, or more than a second of the budget. It runs, and its user then pays it off from what
other requests leave. Until most of that is paid, the same user's next dear request waits, or raises `Overloaded` if it would wait too long.
Cheap requests go on, that user's too. For example, a handler that takes 1 s can be called about twice a minute.

- A user may owe 10 s of the budget for dear commands and 5 s for dear queries. When more than three users owe that much, new ones wait too.
- A dear command may always be sent a second time, since its first call may have compiled something.
- `livesteer status` names a user who is held back. Raising the budget shortens the wait.

## Guarantees

The run ends: Acked commands apply at the last step. That waits 8 s for a gateway, and 1 s more for each 20 MB of large arrays. Without one, it applies those that have reached a node, or that rank 0 can read itself from the log and a gateway's data folder. That may take 2 s more, or 4 s with etcd. Others are `not_applied` until a resume.

**A dead attempt's last replies may be undone.** A command that is sent while the next attempt catches up applies at a step that they showed without it.
  One that they did show keeps its step, if the gateway that takes the resume has heard or can hear any node that applied it. After `vouch_for_writes`, a rank must also be known to be dead, or its node replaced.
  `reply.attempt` tells the two apart.

**A handler that raises is not undone.** Its outcome names the fields that it edited, but not its own variables. If it raises on only some ranks, what it leaves may differ on another number of them. The earlier commands of its group are taken back only if all are stock ones, and the handler has not built on them. Use [a check](../docs/how-to/extending.md#your-own-command) to refuse on all of them.

`faults` kills, freezes and cuts off every kind of process under load, spoils the log's disks, and resumes and ends runs. It records what clients
send and get, and checks the record against the first three promises. It also requires that steps go on while all of steering is frozen, and that no command applies before a step that its Python or WebSocket client had seen.
Seeds choose who answers queries, whether there are stations, and whether the solver's arrays are private, lent or read in place.
With real processes and in the simulator, some trials close under faults, resume from before and after `close()`, skip commands, and have step numbers that skip.
Both damage the log and have five gateways, the simulator from seed 1,000 on. Only real processes run etcd and its members, in two kinds of trial:

**Saltmarsh** trials compare every whole reply, and samples of every gather, with a replay of the log.

**Abacus** is a small MPI simulation whose every answer and outcome can be computed. Its trials also check partial replies, and use HTTP, WebSocket, point sets, a nested mesh,
  deleted objects, rejected commands, `partial` writes, `Idempotency-Key`, `query_all`, groups, schedules and `last_kept`.

The harness doesn't measure the 5%, for which see [Performance](../docs/performance.md). It doesn't cut power, the links between etcd's members or agents' bulk ports. It doesn't use
several machines, HTTPS, revoked tokens, an existing etcd, 3-D meshes, a simulation's own views or compiled solvers.

## The log

A power cut can take the last second off a mark, and marks that are restored together with the log prove nothing.

Each start of the simulation is an **attempt**, and a run has one live attempt. `attach` is refused while the last one is
still running, so each member of an ensemble needs its own run. If the last one is dead, stopped or unreachable, the new one
takes over. Ranks that a lost machine has left hanging in MPI look busy, so first end them, or [replace that node](../docs/how-to/runbook.md#replace-a-host-by-hand). Should the old job wake, it takes no more commands. Its `checkpoint()` raises `UsageError`, even after `close()`, so it can't
replace the live job's. Each rank learns that from its node's agent, or from the run's folder.

A first start needs no gateway, unless it is from a copy of the run's folder. A copy can't know whether the run has been started
elsewhere, so it asks a gateway as a resume does, and its attempts are numbered from 2.

Logged commands apply at their saved steps. What was `rejected`, `deleted` or `cancelled` never runs.

Each must end as it did, and each scheduled action must come due at the step at which it ran. A command that had failed must fail at the same place,
  after editing the same fields, and on the same ranks unless their number has changed. Its object, field, parameters and units must be declared as they were.

If the attempt closes before it has caught up, the commands that it lacks are `not_applied` until the next resume.

The history and replays then show the new version. A skip often changes what later commands do, or the model time of later steps. If you expect that, `revise` the later commands in the same attempt.
A skip is saved once the attempt comes to the command, or lets a new command pass it. If the attempt stops sooner, the log is as it was.
The skip of a schedule that the checkpoint holds is saved at once. **A saved skip can't be undone,** and checkpoints that hold the command are refused from then on. A replay tries a skip without changing the log.

Closings that were logged in formats 1 to 3 may still be passed, with a warning that results can differ:

| The attempt | Those commands apply |
|---|---|
| Resumes from just before that `close()`, or replays past the run's end | At the next boundary. A resume marks them `moved` |
| Resumes from an earlier step, or replays a run that went on | Last in that step's `apply`. A resume marks them `early` |

Formats 1 and 2 don't say which commands closing applied, so the last `apply` runs them and returns their effects.

| You resume from | What follows |
|---|---|
| A checkpoint that holds none of them | The run goes on without them |
| A newer checkpoint | The run keeps the effects of those that it holds, and the history lists them as `lost`. Nothing can be resumed or replayed from before them |

A client that had the ack of such a command gets `bad_request` until it connects again. Other clients go on. An `Idempotency-Key` that the backup lacks counts as new.

An export is the same file as a backup. If an array is neither in `--data` nor on a running gateway, the file is written
without it, and the command fails and says so. An export never replaces one that holds more, or another run's records.

A replay leaves out commands whose steps were never saved, and warns of them. If it goes far enough that the run may have applied one, its `close()` raises
`UsageError`. Resume the run, which saves their steps, or `skip` them.

| What happened | What follows |
|---|---|
| One member stops | Commands pause for one election at most. If another is still copying the log, they wait a few seconds, and for a new copy |
| It returns, with any disk or none | It copies the log from the others |
| One of three has been gone for 3 s, or silent for 60 s, and one or both others restart | Those two restart the log. One that is asked to end meanwhile finishes that first, for 8 s at most. |
| Most or all stop, and return | All read their disks whole, and restart from the furthest. If two of them can't reach each other, that may wait until they can |
| One of three is away, and the others are ended, as at a job's end | If they share the run's folder, they leave a checksum of their disks there. They restart the log if both still match |
| Otherwise most or all stop, and one stays away | Commands get `unavailable` until it is back or replaced. A backup can be made from the other disks |
| One is lost for good | `livesteer replace` puts another host in its place. That copies the log before it votes, and the old one is shut out |
| A minority of disks is damaged or full | Those members count as empty, and copy the log from the others |
| Too few disks are sound | All wait. Mend the others, or move their data folders away to do without them |

If another member's disk has been lost or has gone back, an absent member may hold the only copy of an acked command. If it is gone for good, start it at the same address with an
empty data folder. The marks then show whether anything was lost.

A member deletes an old copy only once it has seen all its records in the new one, so it needs room for three copies.
It keeps one that it can't read, or that has other records, in a folder named `kept-...`, which you may delete.

The quota is 8 GiB, which is months of ordinary steering. Members at the quota win back what space they can. If that is
not enough, commands and resumes get `unavailable`, and the log can still be exported.

Livesteer uses etcd's JSON interface. With authentication on, a client certificate that has a CommonName needs gRPC, and so `pip install 'livesteer[etcd]'`.

### New commands during a resume

A command never applies before a step that its sender has seen. A resume records the newest step that any node or gateway knows of, and commands that were acked before it wait for that step.
`livesteer status` says so meanwhile.

Later commands don't wait. If a client last saw a step of an earlier attempt that the run has yet to reach again, its command is refused with `Resumed`, and never applies. Query the run or ask for its status, and send it again if it is still wanted. An HTTP client that opens a new connection for each request says what it saw with `seen`.

### SQLite

The file is `log-RUN_ID.sqlite` in the gateway's data folder. It may be on NFS or Lustre, with or without working locks, as
long as `fsync` is honoured. Exports and replays of a live log read a copy in `$TMPDIR`, so they are safe on any machine.
Don't open a live log with other SQLite programs, or copy it with `cp`: its newest records are in the `-wal` file, and a copy that lacks it is refused. To give those records up, create an empty one.
A gateway that ends leaves one file, which it writes as a copy if there is room.

Some builds of Python 3.11 hide a function that a gateway needs to give up the log safely. If such a gateway was killed, one on another machine
refuses the log until you confirm that the first has ended, by deleting the `-owner` file.

A `-wal` file beside a cleanly closed log is another copy's. It is ignored, and the gateway renames it to `-wal.stray`.

While the disk is full, commands get `unavailable`. If the files are deleted, cut short or overwritten, or a gateway on another machine
takes them over, this gateway acks nothing more.

## Launching

The demo's first five commands start two gauges, recorded maps and two [tracks](../docs/how-to/history.md), and it takes 8 steps a second so that its budget carries them.
With `--duration` or any of Saltmarsh's options it does neither. `--past` or `--no-past` decides that instead.

`run` lets every role import modules from beside your script. Standard output is your code's alone, and so is standard input, unless that is a terminal.

Your code keeps your environment, thread counts included, and its ranks start on this machine even inside a scheduler's job. A full disk or a
closed terminal loses some of its output, and doesn't stop it.

With `--restarts N`, the ranks that outlive a dead one by 3 s are killed, and the command is started again in the same run. The roles and clients stay up.
The command must find its own checkpoint. With none it starts from step 0, and logged commands apply at their saved steps.
`LIVESTEER_RESTART` counts the earlier starts, and standard input is rewound if it is a file.

Status 0 and a user's or scheduler's signal are never restarted. One death too many gives status 1.

Ctrl-C or SIGTERM reaches each rank as one SIGTERM, however often it is sent. The ranks may take as long as they need to save, and a second Ctrl-C kills them.
Schedulers' warnings, such as SIGUSR1, are passed on too. A signal that a scheduler sent to the whole job is not repeated.
Processes that the ranks leave behind get SIGTERM a second after the ranks have ended.

The exit status is that of the first rank to fail, or 128 plus the signal that ended it. So 0 means that every rank exited with 0.

In a Slurm batch script, use `exec livesteer run`, since Slurm ends a job as soon as its script dies. Use `--ranks` there, because an `mpiexec` of your own
can repeat a signal that went to the whole job, and each rank then gets it twice. If `run` itself is killed, as by `timeout -k`, the ranks are killed three seconds later.

If hosts can't be reached by their names, give `init` a file of `NAME ADDRESS` lines with `--addresses`. `--nodes-file` reads the machine files of Open MPI, MPICH, PBS, LSF and Grid Engine. Put the folder on a shared file
system, or copy it to every machine. Its `cluster.json` holds the run's secret, so keep it private.

A scheduler ends a job with SIGTERM to all of its processes, and ranks need the roles in order to close. So in a job, use `--supervise`: a role
then serves on after SIGTERM until the simulation has closed or died, and a log member until the gateways have ended. One that is killed meanwhile is started again. SIGINT ends a role at once.

Agents and ranks find their node from `LIVESTEER_NODE` or the host's name, with or without its domain. A rank in a container
uses the agent whose shared memory it can see. If a rank has no node, `attach` is refused. Agents, stations and gateways must be able to import your own views.

Where systemd's `RemoveIPC` empties `/dev/shm` at your last logout, running ranks and their agent find each other again. The last step
of a run that has hung or ended then lasts only as long as that agent. To avoid that, run `loginctl enable-linger`, or give `--shm-dir` another tmpfs.

[The script](../examples/steered.sbatch) starts each role as an overlapping job step, runs the simulation and cleans up. If the roles aren't up within five minutes, the job fails. It
needs Slurm 22.05 or later. With `SPARES`, the job's last nodes replace lost ones, and it is requeued if it loses its first.
The tests don't cover your site's CPU binding, or a private `/dev/shm` for each step.

### Slow parts

The status and the console name a part that has been slow for about 3 s. That alone doesn't change the exit status.

| Part | It is named when | What happens |
|---|---|---|
| A node | Its slowest rank's work in a step is 1.5 times the median node's, and 10 ms more | Nothing. Rebalance, or [replace it](../docs/how-to/runbook.md#replace-a-host-by-hand) |
| A station, gateway or agent, with its link | It adds 80 ms to a round trip, or 25 ms if that is four times the median | From 40 ms, agents and Python clients move to a station or gateway with a third of the delay, and go back once it recovers |
| A log disk | A sync takes 80 ms | The run's own etcd takes a leader with a quicker disk |

Work is the step less the waits in Livesteer's reductions, so a slow node's neighbours may be named too, if they wait for its halos.
A link that loses over 2% of its packets counts as adding 200 ms. One that is merely full, or stalls only now and then, may be neither named nor left.

## Lost machines

| What happens | What `tend` does |
|---|---|
| A rank dies | Ends the others, and [starts the command again](../docs/how-to/operating.md#restarts) |
| A gateway's or station's host is silent for 5 s, or lacks its role for 60 s | Moves its roles to a spare. The simulation goes on |
| A node is silent for 5 s, and no step is seen | Moves its roles and its line in `run/hosts/agent` to a spare, and starts the command again |
| A node is silent for 60 s with no spare in reach, or a death has no restart left | Exits with 1 |

Clients stay connected. A host that was only cut off can do no harm when it returns: its gateway and station end, and its ranks can neither take commands nor write a checkpoint.
`--lost-after` changes the 5 s. A spare whose `livesteer spare` has ended is taken last. With no command, `tend` only replaces hosts. `spare` takes a gateway's options, such as `--data`.
Under Slurm, stop a solver that doesn't handle SIGTERM by signalling the job or `tend`. Otherwise its status 143 counts as a death, for which `srun` can give the same.

## Tokens

Revoking a token refuses its commands at once, and closes its connections within a second. Tokens stay valid for later runs in
the same folder, except the owner's. A gateway with its own copy of the folder needs `tokens/` copied again after each new token.
`token revoke` tells such gateways itself, and they tell each other. If one can't be reached, the command fails and names it, unless the run is local. If that gateway has its own copy, copy `tokens/`
there, or revoke again once it is up. No copying undoes a revocation.
Never hand over the folder: `cluster.json` holds the run's secret, and `tokens/authority.pem` the gateways' key.

A session outlasts restarts of a supervised gateway, which covers `livesteer run`, `demo` and `--supervise`. The supervisor keeps the port
meanwhile. When it ends, so do its links and sessions, and whoever takes the port next gains nothing from an open page.
So after a resume, get a new link. Only a tab that was given a token over `https://` signs in again by itself.

No gateway can protect a token that you paste into a page at `http://`, or that curl sends there: it goes to whoever holds that port.
The near end of a closed tunnel is such a port too, and its holder could use an open page's session until the job ends.
On a shared machine, use `https://`.

### Where a token goes

| Route | What protects the token |
|---|---|
| The Python clients and the command line, by any route | A token identifies its gateways' certificate. They check that, and encrypt the connection |
| `https://`, on the same port | Give curl `--cacert` and a copy of `tokens/ca.pem`. A browser warns that it doesn't know the certificate |
| `http://` on the gateway's machine, or through an SSH tunnel | Only the holder of the port sees it. Open the console with a link, which holds no token |
| `http://` from another machine | It is refused, and a browser is sent to `https://`. If curl has sent a token that way, revoke it |
| [The address of a layer of tiles](../docs/how-to/gis.md#tiles) | It holds no token. It shows one layer, until it expires or its token is revoked |
| Output | Only `token add` prints a token, and never into a file that others can read |

## Saltmarsh

The run is steered if `LIVESTEER_DIR` names a cluster's folder, which `livesteer demo` arranges. SIGINT or SIGTERM ends
it cleanly; under `mpiexec`, signal a rank. The last line of output is JSON, with the `steps`, `mean_step_ms` and a
`checksum` of every patch and gauge. Checksums can differ between machines whose maths libraries give different sines.

| Call | What it does |
|---|---|
| `water.refine(region, levels=1, hold_steps=None, now=False)` | Splits the region's patches and keeps them so. If regrids are at most 8 steps apart, one level is left to the next of them, and so adds nothing to a step. `now=True` or more levels take a regrid of their own at the command's step. Other places coarsen, and splits wait once the count has doubled |
| `water.release(region)` | Lets the region coarsen again, with the patches beside it that were split for its sake |
| `water.reset(region)` | Puts `level`, `u` and `v` back to their initial values |
| `water.upheaval(fraction=0.15, regrids=1)` | Moves this share of the patches at each of the next regrids |
| `water.volume(region)` | Gives cubic metres of water, and the `wet_area` that is over 2 cm deep |
| `gauges.create(at, id=None)`, `gauges.delete(id)` | Adds or removes a gauge, of at most 4,096. The default id is the first free one from 1,000,000 plus the index of the newest command |
| `gauges.series(id, steps=256)` | Gives a gauge's recent levels and its `peak` |

Two options show what steering adds to a step. [The benchmarks](../bench/README.md) use neither, and take shorter turns of their own.
`--alternate N` switches steering on and off every N steps, and reports both means. `--turn T` switches it every T seconds. Turn n begins at the
Unix time nT, and even turns are steered. Clients can change that through the parameters `turns`. The slowest rank's
milliseconds in the stencil then go to `FILE.stencil`.

### Several machines without MPI

Start one command on each machine, in any order, within 30 minutes. Links open with the token, and are not encrypted.

```sh
export SALTMARSH_TOKEN=...    # the same secret on every machine
saltmarsh --ranks 4096 --patches 2000000 --patch-size 36 --steps 0 \
    --first-rank $((MACHINE * 4)) --local-ranks 4 \
    --coordinator machine0:7000 --listen 0.0.0.0 --advertise machine$MACHINE --base-port 7100
```

### From Python

```python
from saltmarsh import Options, launch


def watch(boundary):  # runs in every rank at every boundary, after its commands
    level = boundary.fields["level"][boundary.row]
    print(boundary.step, boundary.comm.rank, level.max(initial=0))
    return boundary.step == 9  # true on any rank ends the run at the next boundary


summary = launch(Options(ranks=2, steps=0, steering=False), watch)
```

`Options` takes the command line's names. `launch` forks the ranks, and `run` is one rank in this process. A hook sees the last step again if `close()` repeats commands from an earlier release's log. In a bare run
a hook may write to the fields, and must then call `boundary.model.refresh_dt()` on all ranks.

## Inside the roles

### The list of objects

When a rank declares or deletes an object, the ballot makes all ranks compare their declarations. Each then writes the
whole numbered list for its agent, so a gateway can learn it from any one node. Gateways check requests against that list.
A query carries a hash of the declaration, so it is never run on a different object of the same name.

### A query

The gateway checks a query, admits it within the budget, and sends it down in a **batch** with others.
An expression goes down as a small program, with its definitions written out. Equal queries are asked once, and `query_all` keeps its views in one batch. There are two **lanes**, which run the same
kernels. The ranks choose the lane from what a frame costs them.

**In the frame lane,** agents answer while the next step runs.

1. Each rank keeps a frame, which refers to its shared arrays and copies the others.
2. Each agent reports the frame, with the tiles of a 64 by 64 grid in which its node holds anything.
3. The gateway asks about the newest frame that all ranks have. Any one agent can prove which that is, from a later ballot.
   A ballot also finds the newest that the solver's writes can't spoil, which all ranks keep in case the run hangs.
   A node is skipped only if its own report of that frame rules it out.
4. After answering, an agent checks that no buffer was rewritten meanwhile. If one was, the whole query starts again at a newer step.
   After two such losses it takes the other lane.
5. A query that may be slow has a batch and a thread to itself. An agent gives up any other batch after 0.1 s, and its queries are then asked in that way.

**In the boundary lane,** the ranks answer from the solver's live arrays, inside `publish`.

1. Batches are numbered and go to every node, since nobody knows where the patches will be. Stations time the steps and tell gateways when to send,
   so all gateways' batches and any new entries reach a node in one message, the **convoy**, just before the boundary. A step that runs long gets more.
2. Agents put them in shared memory, and the ballot finds the newest batch that any node holds. It waits only for a node that keeps lacking them.
3. Each rank answers for its own patches and labels the answers with the step. The node's last rank wakes the agent, which sends them with its report and receipts
   in one message. Large answers go in portions, first those of users who have asked for little. One user may await what the links carry in a step.
   At a step with nothing else to report, the agent's native **courier** stages the batches and sends the answers.
4. If a rank lacked the batch, the gateway drops every part and asks again.

The ranks run only stock views. They copy a frame on request for anything else, and now and then so that a hung run can be inspected.

In both lanes, each answer names its step and ranks, and stations merge only those of one step. A reply is whole when every rank
has answered or been ruled out, or when the pieces' integer areas add up to the region's. [Gathers](../docs/how-to/bulk.md) hold a frame
and stream it on sockets of their own.

### A subscription

A subscriber's first update is an ordinary query. It then joins a **topic**, with all at its gateway who want the same views.
A topic is evaluated once at each due step and encoded once for each front. A connection that has fallen behind is owed only the newest update.

In the boundary lane, a gateway's topics **stand** on the nodes. It sends the set down when that changes, and the ballot says at which steps any is due.
The ranks answer unasked, and label each answer with the set's version. Otherwise the gateway asks for a topic when its step is due:
in the frame lane while that loses no steps, for a simulation's own view, while a node is missing, or while the budget is short.

### A command

1. A gateway checks it, and appends it to [the log](../docs/how-to/log.md) once the budget admits it. The ack follows the sync. Every command has a name, so a repeat gets the first answer.
2. Entries flow down, and each agent stages them for its node. A rank copies them and checks their hashes.
3. In the ballot each rank says how far it holds and has applied. All apply up to the last entry that all hold alike.
   A few small entries ride in the ballot itself. Others that a rank still lacks a ballot later are relayed over the solver's communicator.
4. The ranks decide each outcome together, so any rank can tell it, and checkpoints keep it. A check and a handler each take a reduction, and a parameter's set none.
   A stock write is staged, and one reduction shows that every rank can take it and how it ends. If the solver has vouched that they can, its fate rides the next ballot instead.
5. **Receipts** carry the outcomes up the tree. A gateway saves them in the log, and then tells the client. It asks again for any that are lost.

A group is one entry. So is a schedule, which every rank keeps until it runs the action.
A resumed attempt first applies the logged entries at their saved steps, so it repeats the earlier one. Where an outcome differs, it stops before anything is saved.
The run ends at an ordinary boundary, which the solver marks with `last`. The ranks then seal the log and apply all that it has acked.

### A record or an alarm

1. It is a logged command, so all ranks know its due steps with no vote. A boundary at which any is due is a **turn**, and turns are numbered.
2. The ranks answer as in the boundary lane. Each agent sends the answers with its other news, and keeps them for a while. Stations pass them to every gateway.
3. Each gateway stores a turn once every rank has answered it. It recalls a lacking turn from the nodes, and gives it up only when one of them can't supply it.
4. Gateways copy from each other what they lack. A read hears from a majority, and is answered once a majority holds what it shows.
5. Gateways test an alarm's stored values in order. Each submits the firing under the same name, so the log takes it once.

### Failures

Nodes are dealt to stations in turn. Each agent dials its own, and each station dials every gateway. A local run of up to eight nodes and one gateway has no
station, so its agents dial the gateway. A closed link is noticed at once, and silence after 0.7 s. An agent that loses its station uses another until its own returns, and leaves a frozen one after 0.5 s if another answers. Time stamps ride the tree's messages, so parents know each link's delay, and [slow parts](../docs/how-to/operating.md#slow-parts) are left too. [Guarantees](../docs/concepts/guarantees.md) lists what each failure costs.

Each gateway, station and log member has a fixed slot. Replacing a host changes slots' addresses: that **topology** is logged, and pushed down the tree and to clients.
