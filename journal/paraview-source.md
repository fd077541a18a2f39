# ParaView reads gathers over HTTP

## The problem

Nobody could look at a live run in ParaView. A 114-line prototype showed that a Python plugin could, and met three gaps: a large field had no preview, HTTP refused a patch of over 4 MiB, and the prototype sent its token in the clear.

## Previews

| Option for `max_level` | Outcome |
|---|---|
| Leave out finer patches | Kept for nested meshes. It would leave holes in a mesh of leaves, such as Saltmarsh's |
| The mean of the finer cells | Not built. It reads every cell, and a coarse cell's fine ones may be on several nodes |
| **The value at each coarse cell's centre** | Kept for meshes of leaves. One patch holds each centre, so nodes needn't talk, and the result equals a window |

Saltmarsh with 8,000 patches on four ranks gave 65.5 MB whole, 7.5 MB at level 1 and 2.4 MB at level 0. On one busy machine at a budget of 50%, those took 40 to 70 ms, 30 to 40 ms and 30 to 40 ms.
No 20 GB field was tried. A preview still pins the whole step, and a mesh of leaves keeps one box for each patch that holds a centre.

## Large patches

The gateway could pass a patch on in parts as it arrives, but a node may void a chunk and send it again, and a tar can't take bytes back. So the node splits it into boxes, each a chunk of its own.
A box is a slice of a patch, and so is a preview's, so one mechanism serves both (agent/bulk/boxes.py).
The first form sorted every gather by those slices, which took planning 64,000 whole patches from 9 to 32 ms of the agent's loop. They are now left out if all boxes are whole, and it takes 9.5 to 10 ms.

## The plugin

| Option for the output | Outcome |
|---|---|
| `vtkOverlappingAMR`, as in the prototype | It needs proper nesting, even spacing and one ratio. The code that mends meshes for it (export/blocks.py) would have had to be copied into the plugin |
| One unstructured grid | Not built. It takes about ten times the memory |
| **A partitioned collection with hidden cells** | Kept. It also takes stretched grids, unstructured cells and points |

- We first lent NumPy's arrays to VTK, to save a copy. With 8,000 boxes the first refresh took 2.7 s and later ones 8 to 11 s. With copies all took 1.9 to 2.0 s. We take the cause to be the table in which VTK keeps Python's attributes alive, but did not profile that.
- Hiding a covered cell is not enough. With 1e30 in those cells, the integral, slices and resampling were right, but the colour range and Cell Data to Point Data gave 1e30. So hidden cells take the finer value.
- The hint `<Representation type="Surface">` makes 5.11 fail to show the source at all. `<RepresentationType>` works.
- Fetching in a thread was not built: some builds of ParaView keep Python's lock while idle, as far as we know.

The timer was seen to refresh a real window under Xvfb. conda-forge's ParaView 6.0.1 could not be installed, for lack of its `cgns`. The code that builds the data also ran on VTK 9.7.
Installing 5.11 took 20 s, and its tests take 15 s, so `make test` runs them.
