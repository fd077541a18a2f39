# `applied` must mean that the input arrived

**The problem.** Cases made from public bug reports of other tools showed commands that were logged, applied once and reported as `applied`, with their input lost.
A source of 360,000 in a fine raster became 0. One unknown id let 30 of 930 m³/s through. Twenty small adds to float32 changed nothing, and 8 plus 5 was 10.
The promises were about the command, and nothing looked at its values.

**The rule.** What can be known from the declaration is refused at the gateway. What only the ranks can know together is rejected before anything changes.
What depends on the present values is written as far as it goes, and the outcome is `partial`, with what was asked and what changed.

## Rejecting or reporting

A stock write is now staged, and then committed. Staging finds the cells and the shortfall, and changes nothing, so the fate can ride the vote that the ranks take anyway.

| Input | Options | Chosen |
|---|---|---|
| A clipped `add` | Reject it, or report it | Report. "Drain 5 m, but stop at 0" is what a limit is for, and one cell would veto a whole region |
| A rounded `add` | Also: keep the remainder for the next add | Report, beyond 1%. A remainder would be hidden state that regrids and checkpoints must carry |
| An unknown id | Each rank's count, or a vote for each id | A vote for each id. It is as large as the ids, and names the unknown one |
| A cell under a finer patch | See below | Reject |

No rank knows alone whether a cell is hidden, since the finer patch may be anywhere, and the vote can take only minima.
The first idea was that a patch objects if it covers a selected centre and has no selected cell. That is wrong with three levels: a small box can fall between the centres of level 1 and still hold some of level 2.
So ranks vote two levels: the finest that is written, and the finest whose selected centre is covered. The write is rejected if the second is not below the first.
A box as wide as a coarsest cell can't do that, so the gateway asks for this vote only for polygons and thin boxes on nested meshes.

Staging costs little. On one core, with 1,024 patches of 32², best of seven:

| Handler alone | 8e48277 | Staged |
|---|---|---|
| `set`, 100 cells | 7.7 µs | 8.8 µs |
| `add`, 100 cells | 16.2 µs | 16.3 µs |
| `add`, all cells | 1.9 ms | 2.9 ms |

The machine was busy, and the small `add` does take two more passes over its cells, so its difference is within the noise. The least and greatest cell usually prove that nothing falls short.

## Resampling

Each cell takes the mean of the elements that it overlaps, weighted by the overlap, and on a globe by the cosine of the latitude. It is done an axis at a time, and clamped to the elements' range, so a constant stays exact.
The entry states its method. One that states none is from an earlier log, and samples.

The hard part is a cell that the array covers in part. `experiments/scatter_edges.py` gives the worst error of each rule, in one dimension with ten elements to a cell:

| Rule | A source's integral | A constant | A seam between tiles | Left after scattering zeros |
|---|---|---|---|---|
| Sample the centre | 900% | 0 | 0 | 0 |
| Blend with the old value | 0 | 90% | 25% | 25% |
| Zeros beyond the array | 0 | 50% | 50% | 0 |
| Mean over the overlap only | 67% | 0 | 0 | 0 |
| **Extend the outermost elements** | 0 | 0 | 0 | 0 |

Blending was the first guess, since it alone conserves for every array. But a source could then never be turned off, and tiles of terrain would leave trenches.
The winner is not exact either: the sources above lie at least half a cell inside the array. One that is nearer its edge can be lost or spread, and no rule avoids that without state below the cell.
That case is reported as `partial`, when the edge [misplaces over 1%](bugs/bug-527-coarse-scatter-changes-its-integral.md) of the array's integral.
Smaller errors at the edge are not reported, nor are those at a polygon's edge. There the region selects cells by their centres, as it does for `set`.

A mean costs more than a sample. For the same million cells:

| Array | Sample | Mean | Maximum |
|---|---|---|---|
| 100² | 9 ms | 53 ms | 49 ms |
| 1,024², the mesh's own grid | 7 ms | 13 ms | 34 ms |
| 4,000² | 9 ms | 358 ms | 159 ms |

That is about 50 µs a patch and 20 ns an element, shared among the ranks. It has not been tuned.

A gather goes back as a raster at its finest level, with the `extent` apart from the region. Sending the patches themselves would fail after a regrid. That was [a wrong guess](bugs/bug-701-put-back-invents-values.md).

## Answers

- **Infinities.** Refusing a maximum beside an infinity would stop people from finding a blow-up. Now an infinity is a value, so the maximum points at it. NaNs are still skipped, since dry cells make them.
- **True areas.** The gateway puts the ellipsoid in the question, so no rank loads PROJ, and the kernel weights row by row. Such sums don't share the step's tile summaries. A user's own view still gets `cell_area` in degrees.
- **Walls.** The gateway moves a region's corners off a point set's walls, by a float32's rounding. So views, commands, ghosts and users' handlers all follow, and old entries keep their regions. A region that begins at the high wall shares its points with one that ends there.
- **Parameters that differ between ranks.** Each rank votes a digest. A rank may lack an object, so a difference only starts a comparison by name. It is a problem in the status, and ends no run. A change within an array is not seen until the array is assigned.
- **Coordinates in 32 bits** are refused if they are rounded by over 1% of a cell. That also refuses some exact ones, such as 3000010.25, which can't be told from rounded ones.

## Saltmarsh

- **Digging.** A reaction to the bed's new effect lowers the level with it. Entries hold their effects, so earlier logs don't trigger it.
- **Levees.** Pinning every written patch would let one survey freeze the mesh. So a written patch is marked, and refuses only a merge that would move its bed by over 2 cm.
- **Release.** Children inherit a hold, and patches merge in fours, so siblings outside the region kept it fine. Now those go too, unless another hold's bounds touch their parent.

A run of 8e48277 with refines, a release, writes of the bed and scatters was replayed from step 0, and from its checkpoint. Both gave its checksum.
