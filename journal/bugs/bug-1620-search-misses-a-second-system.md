# Bug 1620: a search of the history by place missed a projected mesh's writes

State: fixed

A model searched by the very polygon of a write, in a run with one mesh in degrees and one in UTM, and found nothing.

**Cause.** With several systems the region was left unconverted, and compared with every object's boxes.

**Fix.** There is one search for each system, with the region converted to it, and the results are merged.

**Test.** `tests/client/test_gone_and_mixed_meshes.py`.

**Cost.** None.
