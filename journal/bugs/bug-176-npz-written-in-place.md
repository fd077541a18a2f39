# Bug 176: `--out X.npz` wrote in place, so a full disk destroyed the earlier file

State: fixed

Found by a model, testing clients and files. It didn't use a draft. Since the fix of bug 96 it goes
through the one writer.

The tester's test in `tests/export/test_on_a_cluster.py` failed before and passes now.
