"""Has Hatchling make the light client from the whole package's sources, version and requirements."""

from __future__ import annotations

import re
import tomllib
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface
from hatchling.metadata.plugin.interface import MetadataHookInterface

ROOT = Path(__file__).resolve().parents[2]
SOURCES = ROOT / "src"
LIBRARIES = ("click", "contourpy", "msgspec", "numpy", "orjson", "psutil", "rich", "shapely")
EXTRAS = ("crs", "geotiff", "netcdf", "vtk", "xarray", "yt", "zarr")
LEFT_OUT = ("agent", "bmi", "console", "embed", "ended", "gateway", "launch", "rank", "station", "tree")


class Requirements(MetadataHookInterface):
    def update(self, metadata: dict[str, Any]) -> None:
        whole = tomllib.loads((ROOT / "pyproject.toml").read_text("utf-8"))
        release = (ROOT / whole["tool"]["hatch"]["version"]["path"]).read_text("utf-8")
        metadata["version"] = re.findall(r'(?m)^VERSION = "(.*)"', release)[0] + "+client"
        metadata["dependencies"] = [it for it in whole["project"]["dependencies"] if it.startswith(LIBRARIES)]
        extras = {name: whole["project"]["optional-dependencies"][name] for name in EXTRAS}
        for name in ("geotiff", "xarray"):  # They write a mesh's coordinate system.
            extras[name] += extras["crs"]
        metadata["optional-dependencies"] = extras | {"all": [f"livesteer[{','.join(EXTRAS)}]"]}


class Sources(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        for path in [*SOURCES.glob("livesteer/**/*.py"), *SOURCES.glob("livesteer/py.typed")]:
            if (name := path.relative_to(SOURCES)).parts[1] not in LEFT_OUT:
                build_data["force_include"][str(path)] = name.as_posix()
