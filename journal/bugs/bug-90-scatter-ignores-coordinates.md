# Bug 90: A scatter ignored coordinates that weren't named after their dimensions, and points' labels

State: fixed

Found by a model, testing the clients. A survey with `northing(y)` and `easting(x)` was stretched over the whole domain,
upside down. Gauges labelled by `id(station)` got each other's values, and an array of (component, id) was written
transposed. All were `applied`.

The client looked only at a dimension's own coordinate, and only at `id` as the first dimension.

`client/axes.py` now looks at every coordinate along a dimension, by name, `axis`, `standard_name` and `units`. If there
are both degrees and metres, the mesh's system chooses. Two that disagree are refused, and so is a dimension whose only
coordinates aren't understood, or an array that only a transform places. For points, `id` or a whole-number `cf_role`
counts on any dimension. Another coordinate that holds some of the ids is refused unless it is exactly `ids`. Guessing
that it is the ids was rejected: components 0 and 1 look like points 0 and 1. A pandas object with named axes is treated
as a DataArray.

In `tests/client/test_labelled_scatters.py`, `test_coordinates_count_whatever_they_are_called` and
`test_ids_count_wherever_they_are` failed before and pass now, as do both cases that showed it.
