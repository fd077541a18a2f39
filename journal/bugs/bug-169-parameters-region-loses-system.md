# Bug 169: A region sent to a parameters object lost its coordinate system

State: fixed

Found by a model, testing clients and files. GeoJSON in degrees reached the solver as plain numbers, and
held none of its 100 cells.

A parameters object has no system to convert to, so the label was dropped. Refusing every labelled region would refuse
files that name the model's own system. The gateway now converts it to the system of the run's meshes and point sets. If
those differ, it must be in one of them already.

The tester's test in `tests/views/test_positions_on_a_cluster.py` failed before and passes now.
