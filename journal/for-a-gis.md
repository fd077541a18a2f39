# Fluxes, totals, contours and tiles

## The problem

A model that played a flood researcher found that 300 districts took 15 s and came from four steps. A discharge took four `line` views, and a tile server of its own mixed 4 to 12 steps in a screen.

## Many questions as one

`totals` is one reduction for each polygon, and `flux` is two lines. Both travel as one question that holds a batch. Ranks leave out the questions that miss them, and joins merge the rest by number.
A view in Python could have called the kernels too, but could not have yielded to an agent's loop meanwhile. Raising the limit of `query_all` would have cost a record for every polygon on every rank.

Checking polygons is the dear part, and it is the gateway's. A thread does it, and the plan is kept. I guessed 1 ms a polygon, and it was 10 to 12:
reprojection cut every outline into 8,192 pieces, however small. It now tries pieces of a 128th of the domain first, and keeps them if they prove straight to a ten-thousandth of a cell.
With that, one shared lattice, and a test of only the places within each polygon's bounds, it is 1.2 ms. Every GeoJSON region in another system gains the same.

A record of `totals` is refused, since each rank would have to check the polygons.

## An exact flux with no new kernel

Evenly spaced samples would weigh cells wrongly, by up to a sample's length each. But a straight line's crossings of the finest cells' edges are evenly spaced along each axis.
So three runs of the line kernel read every cell that a stretch crosses, and the gateway weighs each by the length within it. Samples lie a ten-millionth of a cell past their crossings, for lines through corners.
Cutting all stretches at once, and not in a loop, took 500 bends from 45 ms to 12.

## One step for a screen of tiles

XYZ has no notion of a screen. None of the three that lost was built.

| Option | Verdict |
|---|---|
| Ask for the tiles that arrive together in one query | A client fetches a few at a time, so steps would still mix |
| Put a step in the address | The layer would never move |
| Pin a frame, as a gather does | Nodes keep few, and an ordinary solver pays a copy of its fields for each |
| The first tile fetches a window for any screen that could hold it, and a coarse one of the domain | Chosen. Zoomed far in, a sample is 2.6 pixels wide |

The address is signed with the run's secret, so no gateway stores it. Contours are traced by the client, or by a thread of the front for HTTP, so they serve tracks and recorded maps too.

## Measured

`python -m experiments.views.gis` runs 1,000 patches on two ranks at 25 ms steps, with everything on three cores. Milliseconds, over both lanes and two or three runs:

| Call | First | Later | Another client's longest wait |
|---|---|---|---|
| A flux of 2 km | 89 to 102 | 2 to 26 | 70 to 86, once, as the gateway loads PROJ |
| 300 districts of 32 vertices, in degrees | 478 to 732 | 25 to 28 | 9 |
| 300 of 200 vertices | 1,209 to 2,511 | 204 to 599 | 33 |
| 2,000 of 32 vertices | 3,342 to 3,919; it was 35,439 | 215 to 588 | 57 |
| Contours of 200x300; of 1,000x1,500 over HTTP | 66 to 79; 92 to 104 | 26 to 28; 99 to 133 | 20 |
| 40 tiles, one after another | 325 to 636 | 279 to 583 | 10 |

## A wrong guess

Saltmarsh was first put at 8.8° E, 54.45° N. Those numbers are also metres within its domain, so plain GeoJSON was refused as ambiguous. It now lies west of Greenwich.
