# Bug 170: Standard GeoJSON that PROJ couldn't convert was taken as metres

State: fixed

Found by a model, testing clients and files. On a projection with no datum, as WRF has, a polygon in
degrees selected nothing. On a site grid of 100 m, `set` wrote the four cells at 4 to 6 m by 51 to 53 m.

The failure to convert was swallowed. The fix of bug 106 raised it unless the numbers met the domain as they stood,
which left the second case. It is now raised there too, if the polygon would meet the domain as degrees with the datums
taken as equal. That rough conversion only decides the refusal, and never places anything.

The tester's test in `tests/views/test_positions_on_a_cluster.py`, and the site grid in
`tests/views/test_reprojection.py`, failed before and pass now.
