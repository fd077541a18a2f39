# Bug 171: A gather to Zarr gave a later gather's values once its store was overwritten

State: fixed

Found by a model, testing clients and files. `before.step` was 68 and its values were those of step 74.

Values are read by path when they are asked for. Each read now checks afterwards that the store is the one that was
opened, and is refused otherwise. That also covers a store that was removed, which Zarr would read as zeros.

The tester's test in `tests/export/test_on_a_cluster.py` failed before and passes now.
