# Bug 740: a run that ended well lost its final maps

State: fixed

A model found it, testing release cdf9a99a.

**How.** Of three maps of 900 by 1200, two were kept only to steps 11 and 12 of 19, and `livesteer run` exited with 0. A track of over 31 MiB was never copied at all.

**Cause.** `run` stopped the agents first, and nothing waited for the gateway's copies. A copy had to fit in one note of the store.

**Fix.** The status lists what is `unsaved`, and what stands in its way. `run` and `demo` wait while any of it is being saved, and exit with 1 if some can't be, as when the solver never calls `close()`. A new attempt waits too. Copies are stored in parts of 8 MiB, in a slot that the standing copy doesn't use.
At first `unsaved` left out a first record that was made in the run's last half second. A later test showed that.
Waiting inside `close()` would have served every launcher, but closing has 8 s in all, and the solver's last checkpoint comes after it.

**Test.** `test_a_run_exits_with_0_only_if_its_final_maps_are_saved`, in `tests/tracks/test_final_maps.py`.

**Cost.** A run with orders exits later, by the time that the copies take, or by 15 s if a node can't be heard. A large track takes up to twice its size on each gateway's disk, which `--store-size` doesn't count.
