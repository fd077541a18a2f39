"""A one-process simulation whose meshes Saltmarsh doesn't cover. Every cell's value says where and when it is."""

import signal
import sys
import time

import numpy as np

import livesteer

# level, lo, hi
NESTED = [(0, (0, 0), (8, 6)), (0, (8, 0), (16, 6)), (1, (4, 2), (10, 8)), (2, (10, 6), (14, 14))]
POINTS = 100_000
SOLID = [(0, (0, 0, 0), (4, 4, 2)), (0, (0, 0, 2), (4, 4, 4))]


def cells(level, lo, hi, step):
    """As ([z,] y, x)."""
    axes = np.meshgrid(*(np.arange(a, b) for a, b in zip(lo[::-1], hi[::-1], strict=True)), indexing="ij")
    return sum(axis * 16**n for n, axis in enumerate(axes[::-1])) + 4096 * level + 16384 * (step % 512)


def main():
    steering = livesteer.attach(None)
    fields = {"heat": livesteer.Field("K", dtype="float32", writable=True)}
    nested = steering.mesh(
        "nested", domain=(-8, 0, 24, 6), cells=(16, 6), levels=3, nested=True, ghosts=2, fields=fields, crs=27700
    )
    fields = {"count": livesteer.Field("whatsits", dtype="int32", writable=True)}
    solid = steering.mesh("solid", domain=(0, 0, 0, 1, 2, 4), cells=(4, 4, 4), levels=1, ghosts=1, fields=fields)
    plain = steering.mesh(
        "plain",
        domain=(0, 0, 4, 3),
        cells=(4, 3),
        fields={"7": livesteer.Field("m", writable=True)},
        regions={"2.10": (0, 0, 2, 3)},
    )
    plain.set_layout(0, (0, 0), (4, 3))
    plain["7"] = lambda array=np.ones((3, 4)): array
    cloud = steering.points("cloud", domain=(0, 0, 1, 1), fields={"h": livesteer.Field("m", high=100)})
    cloud.set_rows(np.arange(POINTS) * 3, np.full((POINTS, 2), 0.5))
    cloud["h"] = lambda array=np.zeros(POINTS): array
    for mesh, patches in ((nested, NESTED), (solid, SOLID)):
        mesh.set_layout(*map(np.array, zip(*patches, strict=True)))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    for step in range(10**9):
        steering.agree(1.0)
        nested["heat"] = (
            lambda array=[np.pad(cells(*patch, step), 2, constant_values=-1).astype("f4") for patch in NESTED]: array
        )
        stack = np.stack([np.pad(cells(*patch, step), 1, constant_values=-1) for patch in SOLID])
        solid["count"] = lambda array=np.asfortranarray(stack, "i4"): array
        steering.apply(step)
        steering.publish(step, step / 2)
        time.sleep(0.02)


if __name__ == "__main__":
    main()
