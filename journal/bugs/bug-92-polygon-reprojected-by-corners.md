# Bug 92: Polygons were reprojected by their corners only

State: fixed

Found by a model, testing as a scientist with real files. A box of 6 by 0.1 degrees on a UTM mesh missed 1,154 of its
4,662 cells and wrote 1,112 outside. "South of 70 S" on a polar mesh had no cells.

An edge that is straight in one system is curved in another, and only vertices were converted.

`model/reprojection.py` cuts the outline into 8,192 pieces, converts them, and thins the result to within 1/10,000 of
the finest cell, or up to 1/20 if it would otherwise have too many vertices. Adding vertices alone is not enough: a
polygon that reaches round the world is not on a UTM map at all, and one across a map's seam becomes a band. So it is
first cut to the neighbourhood of the domain, and afterwards tested in two ways: each piece's middle must convert to the
middle of its chord, and 2,304 places in the domain, converted the other way, must agree. Otherwise it is refused.

Cutting at exactly 180 degrees from the map's middle failed on a Pacific Mercator map, where PROJ put both sides on one
edge. The cut is now 1e-10 degrees short, and converted vertices are rounded so that the slit closes on polar maps.

`tests/views/test_reprojection.py` compares every cell with pyproj. 36 of its 40 comparisons failed before, and all pass
now, as does the case that showed it. Of 360 random polygons on twelve meshes of 40,401 cells, none was refused, one
differed in two cells, and the rest in one at most.

The cost: a gateway spends longer on a polygon in another system, and remembers the last 64. Converted polygons have
more vertices, which ranks pay for. A plain array can't be stretched over a polygon that was cut, and is refused.
