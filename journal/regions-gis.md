# Regions as a GIS saves them

Ranks test cells by one winding number over all of a region's rings. That is right for valid polygons, even overlapping
ones. But half of a bow tie winds the wrong way, and took cells out of a valid polygon around it.

| Option | |
|---|---|
| Refuse invalid polygons | Layers that a GIS draws without complaint would be refused |
| Unite everything with Shapely | Moves the edges of valid polygons by rounding, and costs every query |
| **Repair only invalid polygons, on the client or gateway** | Valid ones reach the ranks bit for bit as before, and no rank loads GEOS |

Logged regions are never repaired, so an old log replays as it ran. A scribble of 4,096 vertices can cross itself about a
million times, so crossings are counted first, and the count stops early.

## Which system a file is in

The standard says that GeoJSON with no `crs` is in degrees. Our manual had told users to export in the model's coordinates, and
said that `crs` was ignored. Those files must keep working.

| The file names | The object declares | So |
|---|---|---|
| A system | A system | Convert. A change of datum that PROJ doesn't know is refused, not passed over |
| A system | None | Take it as the model's, unless it misses the domain, or is in degrees where the domain can't be |
| None | A projected system | Convert from degrees only if that puts it in the domain. If both readings do, refuse |

Of 49 respellings of one file, 35 gave the same region, 14 were refused with the cause, and none was misread. Two of the refusals
were for NaN and Infinity, which Python also writes into properties, so files are now read with its own `json`.

## Many points

A scatter to points stopped near 32,000, since only one array could travel apart from its command. Now several can. A gateway must
still refuse repeated ids, and sorting 512 MiB there would be dear. So the client sorts, and the gateway checks that they rise
in the pass that it already makes.
