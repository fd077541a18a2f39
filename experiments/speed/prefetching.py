"""A design that lost: prefetch a step's code objects and instances, so that their cache misses overlap.

`python -m experiments.speed.prefetching` runs cold_commands.py with it. Some early steps are traced to find the
addresses. It reads CPython 3.11's object layout. journal/cold-commands.md says why it is not used.
"""

from __future__ import annotations

import ctypes
import gc
import subprocess
import sys
import tempfile
from types import CodeType, FrameType, FunctionType
from typing import Any

import livesteer
from experiments.speed import cold_commands

LOOP = "void go(char **at, long count) { while (count--) __builtin_prefetch(*at++, 0, 2); }"
TRACED = range(60, 80)
LINE, MANAGED_DICT = 64, 16


def lines_of(instances: dict[CodeType, dict[int, Any]]) -> list[int]:
    functions = {it.__code__: it for it in gc.get_objects() if type(it) is FunctionType}
    spans = []
    for code, owners in instances.items():
        for it in (code, code.co_consts, code.co_names, functions.get(code), *owners.values()):
            spans.append((id(it), min(sys.getsizeof(it), 4096)))
        for owner in [it for it in owners.values() if type(it).__flags__ & MANAGED_DICT]:
            spans.append((ctypes.c_uint64.from_address(id(owner) - 32).value, 256))  # its attributes' values
    return sorted({line for start, size in spans for line in range(start - start % LINE, start + size, LINE)})


def main() -> None:
    with tempfile.NamedTemporaryFile(suffix=".so") as built:
        subprocess.run(["cc", "-O2", "-shared", "-xc", "-", "-o", built.name], input=LOOP, text=True, check=True)
        prefetch = ctypes.PyDLL(built.name).go
    instances: dict[CodeType, dict[int, Any]] = {}
    end_step, lines = livesteer.Steering.end_step, (ctypes.c_void_p * 0)()

    def note(frame: FrameType, event: str, _: object) -> None:
        if event == "call":
            owner = frame.f_locals.get("self")
            instances.setdefault(frame.f_code, {})[id(owner)] = owner

    def prefetching(steering: Any, step: int, *rest: Any) -> Any:
        nonlocal lines
        if step == TRACED.stop:
            sys.setprofile(None)
            found = lines_of(instances)
            lines = (ctypes.c_void_p * len(found))(*found)
        if steering._boundary._voter.ballot.frontier > steering._ledger.applied:
            prefetch(lines, len(lines))
        sys.setprofile(note if step in TRACED else None)
        return end_step(steering, step, *rest)

    livesteer.Steering.end_step = prefetching
    cold_commands.main()


if __name__ == "__main__":
    main()
