# Telling whether a branch solves its parent's problem

## The problem

A branch with no checkpoint gets its problem from the solver's options and inputs. Only its declared geometry was compared with the parent's.
With another seed or other initial values it ran, and its answers were taken for a what-if of the parent.

## What was decided

At the first boundary of a run that starts from the beginning, before any command, the ranks make a sketch of each stored field, and of each numeric parameter's default. Rank 0 adds those to its note of the geometry, which backups already carry to branches.
So the log's format is unchanged, and a note with no sketches is compared by its geometry alone.

A sketch is the sum of the values, each turned in the complex plane by an angle that depends only on its place. Two sketches differ if they are further apart than a millionth of the field's norm.
A change in one cell moves the sum by exactly that change, while rounding in all cells moves it by about the rounding of the norm.

| Option | Why it lost |
|---|---|
| A hash of the bytes | The first boundary follows a step, and many solvers round otherwise on another number of ranks. It would refuse them |
| Each field's minimum, maximum and sum | They don't change when a feature is moved or mirrored. A sum's tolerance also grows with the count of cells, and a norm's only with its root |
| Refusing every start from the beginning | It is ordinary use, since a solver need not be able to save |
| Sending the ranks' shares to rank 0 as parcels | Without MPI that is one broadcast for each rank. One reduction for each field does it, with 32 bytes for each rank |

These were compared on paper. Only the sketch was built.

## What it costs

It is paid once, at the first step. One field took 5 ms of CPU time for 512 patches of 16 by 16 cells, 160 ms for 50,000 of 8 by 8, and 290 ms for one of 4,096 by 4,096. Each is one run on a busy machine. A point's value takes about 130 ns.

## What would have refused ordinary use

- A field at rest holds only rounding, which differs wholly between two runs. So the tolerance has a floor, of 1e-13 of the largest norm in the object.
- A field that shows each cell's rank depends on their number. It is left out if each rank has one value of its own in both runs, and the numbers of ranks differ.
- A fill value such as 1e36 would hide all others, so values from 1e19 count as 0.
- A field of timings differs in any two runs, and nothing shows that it is one. The message names the field, and the file to remove.

## Wrong guesses

Parameters were first compared by their values. That refused the same solver if it reported a wall time or its number of ranks in one, and no declaration marks such a parameter. So only defaults are compared, and only on the same number of ranks.

The note first travelled with a backup's records, and so only if the parent had a monitor, as every test's parent did. It now travels with the backup's settings.

Fields on a device were first fetched for their sketch. A test showed that this breaks the promise that nothing leaves a device until a client asks, so they are left out.

## What is left

[An input that acts only after the first step](bugs/bug-1868-input-that-acts-later.md) is not seen. A missing note and a field on a device used to pass, and [are now refused](bugs/bug-1862-failed-comparison-counts-as-a-match.md).
