"""Stands in for the compiled kernels where there are none, as in the light client. Python prefers a compiled module.

So every module may import `_native`, and only the use of a kernel fails.
"""

from typing import NoReturn


def __getattr__(name: str) -> NoReturn:
    if name.startswith("__"):
        raise AttributeError(name)
    raise ImportError(
        "this needs all of Livesteer, and this Python has only its client: on Linux, run `pip install .` in a clone"
    )
