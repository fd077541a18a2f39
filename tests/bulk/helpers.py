"""What the bulk tests share."""

from __future__ import annotations

import time

import numpy as np
import psutil

from livesteer.frames.reader import RankReader

TIMEOUT_S = 60
CHURN = ["--witness", "--regrid-every", "1", "--move-fraction", "0.2"]


def area_share(spec, patches) -> float:
    """Of the domain. It is exact, since every term is a power of two times the same number."""
    cells = (patches["hi"] - patches["lo"]).prod(1) * 4 ** (spec.levels - 1 - patches["level"])
    return cells.sum() / (np.prod(spec.cells) * 4 ** (spec.levels - 1))


def corners(patches) -> list[tuple]:
    return sorted(zip(patches["level"].tolist(), map(tuple, patches["lo"].tolist()), strict=True))


def assert_whole(spec, chunks) -> int:
    """For chunks of `age`. Returns their step."""
    (step,) = {chunk.step for chunk in chunks}
    assert all((chunk.value == step).all() for chunk in chunks)
    patches = np.concatenate([chunk.patches for chunk in chunks])
    assert area_share(spec, patches) == 1 and len(set(corners(patches))) == len(patches)
    return step


def readers(cluster) -> list[RankReader]:
    files = [path for node in cluster.cluster.nodes for path in cluster.cluster.node_dir(node).glob("rank-*")]
    assert files
    return [RankReader(path, 0) for path in files]


def pinned(cluster) -> int:
    """Buffers, on all ranks, that are pinned now."""
    return sum(until > time.monotonic() for reader in readers(cluster) for until in reader.control.pins)


def descriptors(cluster) -> dict[str, int]:
    names = [*cluster.names("agent"), *cluster.names("gateway")]
    return {name: psutil.Process(cluster.pid(name)).num_fds() for name in names}
