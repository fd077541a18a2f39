"""Times the saving of a gather in a Zarr store as GeoTIFF and as NetCDF, and reads the peak memory of each.

    python -m bench.rasters STORE [--times 10]

STORE is a gather of one field. With --times, its patches are first laid side by side so many times in a new store.
"""

from __future__ import annotations

import argparse
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import zarr

from livesteer.bulk import open_gather


def widened(store: Path, times: int, copy: Path) -> Path:
    source, group = zarr.open_group(store, mode="r"), zarr.create_group(copy)
    facts, table = dict(source.attrs["livesteer"]), open_gather(store).patches
    mesh, count = dict(facts["object"]), facts["patches"]
    across = mesh["cells"][0] * mesh["ratio"] ** table.level[:, None] * [1, 0]
    for name, array in source.arrays():
        layout = {"chunks": array.chunks, "compressors": None, "config": {"write_empty_chunks": True}}
        own, values = (
            group.create_array(name, shape=(times * count, *array.shape[1:]), dtype=array.dtype, **layout),
            array[:],
        )
        for it in range(times):
            own[it * count : (it + 1) * count] = values + it * across if name in ("lo", "hi") else values
    x0, y0, x1, y1 = mesh["domain"]
    mesh |= {"cells": [times * mesh["cells"][0], mesh["cells"][1]], "domain": [x0, y0, x0 + times * (x1 - x0), y1]}
    group.attrs["livesteer"] = facts | {"object": mesh, "patches": times * count, "cells": times * facts["cells"]}
    return copy


def save(store: Path, out: Path) -> None:
    """In a process of its own. The time includes the import of the format's libraries."""
    began, got = time.perf_counter(), open_gather(store)
    got.save(out)
    seconds, usage = time.perf_counter() - began, resource.getrusage(resource.RUSAGE_SELF)
    peak_kb = int(Path("/proc/self/status").read_text().partition("VmHWM:")[2].split()[0])
    cells = np.prod(got.spec.cells) * got.spec.ratio ** (2 * int(got.patches.level.max()))
    print(
        f"{got.nbytes / 1e6:.0f} MB in {len(got)} patches, {cells / 1e6:.0f} million cells, as {out.suffix}: "
        f"{seconds:.2f} s, {usage.ru_utime + usage.ru_stime:.1f} s of CPU, {peak_kb / 1e3:.0f} MB at the peak, "
        f"a file of {out.stat().st_size / 1e6:.0f} MB"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("store", type=Path)
    parser.add_argument("--times", type=int, default=1)
    parser.add_argument("--save", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.save:
        return save(args.store, args.save)
    with tempfile.TemporaryDirectory(dir=args.store.parent) as scratch:
        store = widened(args.store, args.times, Path(scratch, "wide.zarr")) if args.times > 1 else args.store
        for name in ("saved.tif", "saved.nc"):
            subprocess.run([sys.executable, "-m", "bench.rasters", store, "--save", Path(scratch, name)], check=True)


if __name__ == "__main__":
    main()
