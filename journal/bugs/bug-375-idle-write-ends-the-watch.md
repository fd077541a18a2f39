# Bug 375: a write that changed nothing ended the kernel's watch on a static field for good

State: fixed

Found by a model, trying to break the second fix of bug 69. After one `np.maximum(bed, 0, out=bed)`, a later small write gave wrong maxima for 6 s.

**Cause.** Any unannounced write was taken for one that comes at every step, as when ghosts are filled, for which the watch costs too much.

**Fix.** After the first, the watch is set again at once. After later ones it rests for 20 s, and twice as long each time. While it rests, [bug 69](bug-69-unannounced-writes-found-late.md) applies.

**Test.** The second of `tests/rank/bindings/test_solvers_own_word.py`, which its finder saw fail.
