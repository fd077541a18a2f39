# Real codes: what tripped, and what steering costs them

## How each code fits

- **The stencil** took 15 added lines and no changed ones. The test strips the marked lines and runs what is left, so the
  plain code needs no second file that could fall out of date.
- **ANUGA 4.3** has triangles, so it is a point set of centroids, with `tri_full_flag` as the ghost mask. Volume is a derived
  field, depth times area, so the stock `sum` gives it, equal to `get_water_volume` within 1e-12. Its reduction for dt is
  inside its own time stepping. Riding in that would mean overriding a method, so the example uses the library's ballot. An
  operator runs before ANUGA advances its clock, so the example adds up the steps' lengths itself.
- **pyAMReX 26.10** binds a list of transposed Fortran arrays. A regrid frees them, so they are bound again in the same
  function. My first version walked two levels at once with generators, and AMReX aborted: it allows one iterator at a time.

No check found a wrong answer in any of them. To see that the tests can fail I planted three faults: no ghost mask in
ANUGA, `apply` inside the rollback, and nested levels declared as tiles. Each was caught.

## What was mended

| Tripped on | Was | Now |
|---|---|---|
| Running one's own code | Only from Python, with `LocalCluster` | `livesteer run` |
| One array on a rank | Had to be bound as `u[None]` | Bound as it is |
| A command or view on some ranks only | By the code: applied on those, and failed on the others | An error on all ranks |
| A layout with x and y swapped, or in metres | Found by a client's query; fractions were cut off silently | The first layout is checked at once |
| An array of another type than its field | Accepted | Refused when bound |
| A view in `__main__` | Accepted, though agents can't import it | Refused when declared |
| A static field written in place | Served stale for good | 64 cells are compared at each kept step |
| The tutorial's `move` command | "Applied to 0 pieces" | A parameters object counts as one piece on each rank |

**Comparing declarations.** A hash of all declarations in the ballot is the obvious way, and is wrong: objects may live on
some ranks only, so honest ranks differ. The gateway can't do it either, as nodes report new commands at different
moments. So one ballot word says that some rank has declared something, and then the first such rank broadcasts its
news for the others to compare. It costs nothing between declarations, and names the difference. The worst case is one
round for each rank, if every rank declares an object of its own.

**Only the first layout is checked in the rank.** Agents check every layout anyway, off the solver's path. The first is
where a modeller's misunderstanding shows.

## ANUGA's overhead

45,000 triangles, with four fields copied at each kept step. One client sends 50 requests a second: maximum speed, stage
along the inlet, and 5 commands. Agents had cores of their own, on a 32-core AMD EPYC virtual machine that was very busy.
Figures are medians and ranges of 5 runs.

    python -m tests.examples.measure anuga 4 5 150 100

| Ranks | Bare step | In the library, slowest rank | Steered blocks against bare blocks | The same with no steering at all |
|---|---|---|---|---|
| 1 | 14.3 ms | 2.2% (1.6 to 2.5) | 4.3% (-6.0 to 7.1) | -4.7% (-16.1 to 0.8) |
| 2 | 8.5 ms | 2.3% (2.0 to 3.2) | 0.2% (-4.1 to 9.2) | -0.3% (-3.1 to 0.7) |
| 4 | 5.9 ms | 3.1% (2.3 to 3.5) | 2.4% (-6.0 to 5.8) | -1.3% (-2.6 to 4.0) |

I first compared whole runs. Pairs differed by -27% to +44%, which says nothing. Alternating blocks of 40 steps inside a run
is better, but its control, the last column, still scatters by as much as the effect. So only the time in the library is
firm, and it leaves out what copies do to the solver's caches. The bare blocks let the budget save up, which may raise it:
with steering at every step it was 1.8%, 1.9% and 2.1%, over 7 runs during which the ballot's window became adaptive. An
end-to-end figure needs a quiet machine.
