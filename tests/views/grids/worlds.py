"""Random stretched, staggered and masked meshes on several ranks, and what is true of them, worked out part by part."""

import math
from functools import partial
from itertools import pairwise, product

import numpy as np
from msgspec.structs import replace

from livesteer import Field, commands
from livesteer.model import params
from livesteer.model.region import Region
from livesteer.rank.objects import geometry
from livesteer.rank.objects.declare import spatial_spec
from livesteer.rank.objects.live import LiveMesh
from livesteer.rank.objects.objects import Mesh
from livesteer.rank.publishing.publisher import Publisher
from tests.views.meshes import ask, carried

FIELDS = {
    "h": Field("m", writable=True),
    "u": Field(association="face_x", writable=True),
    "psi": Field(association="vertex", dtype="float32", writable=True),
    "wet": Field(dtype="bool", writable=True),
    "open": Field(dtype="int8", association="face_x", writable=True),
    "salt": Field(valid="wet", writable=True),
    "q": Field(association="face_x", valid="open", writable=True),
    "size": Field(derive="numpy:abs", inputs=("q",)),
    "flow": Field(derive="h * u"),
}
OWN_GHOSTS = 100  # From this seed on, some fields have ghost widths of their own.
AXES = {"element": (), "face_x": (0,), "vertex": (0, 1, 2)}
TEXTS = {  # Each with the fields that it reads, and its value.
    **{name: ([name], lambda it: it) for name in ("h", "u", "psi", "salt", "q")},
    "size": (["q"], abs),
    "flow": (["h", "u"], np.multiply),
    "psi - q": (["psi", "q"], np.subtract),
    "h > 0": (["h"], lambda it: it > 0),
    "q > -1": (["q"], lambda it: it > -1),
}


class World:
    def __init__(self, seed, library=None, axes=None):
        rng = self.rng = np.random.default_rng(seed)
        self.axes = axes = axes or 1 + seed % 3
        self.library, cells = library, rng.integers(2, (30, 7, 4)[axes - 1], axes) * 2
        widths = [rng.uniform(0.1, 3, it) if rng.random() < 0.6 else np.full(it, 0.25) for it in cells]
        edges = [np.append(0, it.cumsum()) - 3 for it in widths]
        ratio = (int(rng.integers(2, 4)), *rng.integers(1, 3, axes - 1).tolist())
        self.levels, self.nested = int(rng.integers(1, 3)), bool(rng.random() < 0.5)
        shifted = self.levels == 1 and rng.random() < 0.5
        centres = [it[:-1] + np.diff(it) * (0.3 if shifted else 0.5) for it in edges]
        fine = [
            np.interp(np.arange(n * r + 1) / r, np.arange(n + 1), it)
            for it, n, r in zip(edges, cells, ratio, strict=True)
        ]
        self.edges, self.centres = [edges, fine], [centres, [(it[1:] + it[:-1]) / 2 for it in fine]]
        self.low, self.high = np.array([(it[0], it[-1]) for it in edges]).T

        self.patches, self.covered = [], []
        for box in product(*[pairwise([0, n // 2 if seed % 2 else rng.integers(1, n), n]) for n in cells]):
            lo, hi = np.transpose(box)
            refined = self.levels > 1 and rng.random() < 0.4
            if refined and self.nested:
                self.covered.append(len(self.patches))
            self.patches += [(0, lo, hi)] * (self.nested or not refined) + [(1, lo * ratio, hi * ratio)] * refined
        self.ghosts = rng.integers(0, 3, axes).tolist()
        shape = geometry.checked(None, None, edges, centres, self.levels, [ratio][: self.levels - 1], self.ghosts)
        own = {it: rng.integers(0, 3, axes).tolist() for it in ("u", "psi", "wet", "q") if seed >= OWN_GHOSTS}
        self.ghosts_of = dict.fromkeys(FIELDS, self.ghosts) | own
        fields = FIELDS | {name: replace(FIELDS[name], ghosts=it) for name, it in own.items()}
        spec = spatial_spec("sea", "mesh", fields=fields, regions=None, nested=self.nested, **shape)
        owners = rng.integers(3, size=len(self.patches))
        self.shares, self.state = [np.flatnonzero(owners == rank) for rank in np.unique(owners)], {}
        self.meshes = [self._mesh(spec, rank) for rank in range(len(self.shares))]
        self.spec = self.meshes[0].spec

    def _mesh(self, spec, rank):
        mesh, own = Mesh(spec, rank, Publisher(None)), [self.patches[it] for it in self.shares[rank]]
        mesh.set_layout(*map(np.array, zip(*own, strict=True)))
        for name, dtype in mesh.dtypes.items():
            more = [axis in self.staggered([name]) for axis in range(self.axes)]
            arrays = [self.rng.normal(size=(hi - lo + more)[::-1]) for _, lo, hi in own]
            arrays = [(it if dtype.kind == "f" else it > -0.7).astype(dtype) for it in arrays]
            arrays = [np.pad(it, np.array(self.ghosts_of[name])[::-1, None], constant_values=99) for it in arrays]
            make = self.library.array if self.library else np.asarray
            alike = len({it.shape for it in arrays}) == 1
            given = make(arrays[0] if len(arrays) == 1 else np.stack(arrays)) if alike else list(map(make, arrays))
            self.state[rank, name], get = given, partial(self._get, (rank, name), "offered")
            is_replaced = self.library and not self.library.is_mutable
            mesh[name] = (get, partial(self.state.__setitem__, (rank, name))) if is_replaced else get
        mesh.arrays()
        return mesh

    def _get(self, key, form):
        held, convert = self.state[key], getattr(self.library, form, lambda it: it)
        return list(map(convert, held)) if isinstance(held, list) else convert(held)

    def staggered(self, names, combine=set.union):
        return combine(*[set(AXES[FIELDS[name].association][: self.axes]) for name in names])

    def stored(self, name):
        """A copy of each patch's values."""
        found, inside = {}, tuple(slice(it, -it or None) for it in self.ghosts_of[name][::-1])
        for rank, share in enumerate(self.shares):
            held = self._get((rank, name), "host")
            found |= {
                at: np.array(it[inside]) for at, it in zip(share, held if len(share) > 1 else [held], strict=True)
            }
        return [found[at] for at in range(len(found))]

    def parts(self):
        """Columns with a row for each corner of each cell that shows: its box, centre and vertex, and every field."""
        rows, stored = [], {name: self.stored(name) for name in self.meshes[0].stored}
        for number, (level, lo, hi) in enumerate(self.patches):
            for corner in product((0, 1), repeat=self.axes) if number not in self.covered else ():
                cells = np.array(list(np.ndindex(*hi - lo)))
                row = {
                    key: np.column_stack([it[at] for it, at in zip(marks[level], (lo + places).T, strict=True)])
                    for key, marks, places in (("centre", self.centres, cells), ("vertex", self.edges, cells + corner))
                }
                for name, arrays in stored.items():
                    shift = [side * (axis in self.staggered([name])) for axis, side in enumerate(corner)]
                    row[name] = arrays[number][tuple((cells + shift).T[::-1])].astype(float)
                rows.append(row)
        parts = {key: np.concatenate([row[key] for row in rows]) for key in rows[0]}
        parts["low"], parts["high"] = np.sort([parts["centre"], parts["vertex"]], 0)
        return parts | {"weight": (parts["high"] - parts["low"]).prod(1)}

    def evaluate(self, parts, text):
        """For each part: the value, whether there is one, and where that is said to be."""
        names, function = TEXTS[text]
        valid = math.prod([parts[FIELDS[it].valid] for it in names if FIELDS[it].valid], start=parts["weight"]) != 0
        placed = [axis in self.staggered(names, set.intersection) for axis in range(self.axes)]
        values = function(*[parts[it] for it in names]).astype(float)
        return values, valid, np.where(placed, parts["vertex"], parts["centre"])

    def places(self, name):
        """For each patch, the position of each value, as (..., axes)."""
        for level, lo, hi in self.patches:
            more = [axis in self.staggered([name]) for axis in range(self.axes)]
            lines = [(self.centres, self.edges)[it][level][at][lo[at] : hi[at] + it] for at, it in enumerate(more)]
            yield np.stack(np.meshgrid(*lines[::-1], indexing="ij")[::-1], -1)

    def point(self):
        return self.rng.uniform(self.low, self.high)

    def region(self):
        if (choice := self.rng.integers(4)) == 0:
            return None
        if choice == 1 and self.axes > 1:
            return {"type": "Polygon", "coordinates": [[self.point()[:2].tolist() for _ in range(3)]]}
        corners = np.sort([self.point(), self.point()], 0)
        return np.where(self.rng.random(corners.shape) < 0.5, [self.low, self.high], corners).ravel().tolist()

    def holds(self, region, positions):
        """Values on the domain's high walls count as just inside them."""
        at = np.minimum(positions, self.high - 1e-12)
        if isinstance(region, dict):
            return Region.parse(region).contains(*np.moveaxis(at, -1, 0))
        low, high = np.reshape(region or [self.low, self.high], (2, -1))
        return ((low <= at) & (at < high)).all(-1)

    def ask(self, view, **args):
        return ask([LiveMesh(it, rank).at(1, 0.0) for rank, it in enumerate(self.meshes)], view, **args)

    def write(self, name, **args):
        wire, _ = commands.prepare(self.spec, name, carried(args))
        for mesh in self.meshes:
            bound = params.bind(self.spec, self.spec.commands[name].params, carried(wire))
            with mesh._bindings:
                mesh.write(commands.stage(mesh, name, **bound).commit)


def under(parts, points):
    """The part that holds each point."""
    points = np.reshape(points, (-1, 1, parts["low"].shape[1]))
    inside = ((parts["low"] <= points) & (points < parts["high"])).all(2)
    assert (inside.sum(1) == 1).all()
    return inside.argmax(1)
