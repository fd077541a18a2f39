"""Has Hatchling compile the kernels, for a wheel or for an editable install."""

from __future__ import annotations

import runpy
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class Kernels(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        built = runpy.run_path(str(Path(self.root, "native", "build.py")))["build"](force=True)
        build_data.update(pure_python=False, infer_tag=True)
        build_data["artifacts"].append(f"/src/livesteer/{built.name}")
