# Bug 1608: a write dropped a layer's lines if it also had a polygon

State: fixed

A model found it with a levee as a line and a bank as a polygon. None of the levee's 90 cells was raised, and the outcome was `applied`.

**Cause.** The reader passed over lines once it had a polygon, since clipping leaves such scraps. That rule is older than writes along lines.

**Fix.** A region remembers the lines beside it, and a built-in write is refused if one reaches beyond the polygons. The client checks files and geometries, and the gateway plain GeoJSON. Queries still pass lines over.

**What failed, and what is left.** Writing both would need a region of two kinds in the log, which is a feature.

**Test.** `tests/views/test_layers.py`.

**Cost.** A clipped layer with a scrap of line outside its polygons must be cleaned before it is written. No rule can tell that scrap from a short levee.
