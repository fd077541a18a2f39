"""A write that loses a part of its input says how much, and is partial if that is over 1%."""

import numpy as np
import pytest
import shapely

from livesteer import Field
from tests.commands.ranks import Ranks
from tests.support import unmet

WRITABLE = {"f": Field(writable=True)}


def polygon(shape):
    return shapely.geometry.mapping(shape)


class Boxes:
    """Patches of (level, lo, hi) are dealt to the ranks in turn. The domain has 10 m to each cell of level 0."""

    def __init__(self, patches, ranks=1, fill=0.0, dtype="float64", cells=(12, 8), **more):
        self.patches, self.nested, self.dim = patches, more.get("nested"), len(cells)
        self.arrays = [np.full(np.subtract(hi, lo)[::-1], fill, dtype) for _, lo, hi in patches]

        def declare(steering, rank):
            domain, fields = (*[0] * self.dim, *[10 * it for it in cells]), {"f": Field(dtype=dtype, writable=True)}
            mesh = steering.mesh("m", domain=domain, cells=cells, fields=fields, **more)
            mesh.set_layout(*zip(*patches[rank::ranks], strict=True))
            mesh["f"] = lambda: self.arrays[rank::ranks]
            return mesh

        self.ranks = Ranks(declare, ranks)

    def take_integral(self):
        """Of the cells that views show. It leaves zeros."""
        total = 0.0
        for (level, lo, _), array in zip(self.patches, self.arrays, strict=True):
            for _, *corners in [it for it in self.patches if self.nested and it[0] == level + 1]:
                first, end = (np.array(corners) // 2 - lo).clip(0)
                array[tuple(map(slice, first[::-1], end[::-1]))] = 0
            total += array.sum() * (10 / 2**level) ** self.dim
            array[...] = 0
        return total


class Triangles:
    nested, dim = False, 2

    def __init__(self, ranks, random, cells=(24, 16)):
        x, y = np.meshgrid(np.linspace(0, 120, cells[0] + 1), np.linspace(0, 80, cells[1] + 1))
        x[1:-1, 1:-1] += random.uniform(-0.2, 0.2, x[1:-1, 1:-1].shape) * 120 / cells[0]
        first = (np.arange(cells[1])[:, None] * (cells[0] + 1) + np.arange(cells[0])).reshape(-1, 1)
        triangles = np.concatenate([first + [0, 1, cells[0] + 2], first + [0, cells[0] + 2, cells[0] + 1]])  # noqa: RUF005
        vertices = np.column_stack([x.ravel(), y.ravel()])
        self.parts = np.array_split(triangles, ranks)
        self.areas = [shapely.area(shapely.polygons(vertices[it])) for it in self.parts]
        self.arrays = [np.zeros(len(it)) for it in self.parts]

        def declare(steering, rank):
            mesh = steering.unstructured("m", domain=(0, 0, 120, 80), fields=WRITABLE)
            mesh.set_topology(vertices, self.parts[rank], ghost=np.zeros(len(self.parts[rank]), bool))
            mesh["f"] = lambda: self.arrays[rank]
            return mesh

        self.ranks = Ranks(declare, ranks)

    def take_integral(self):
        total = sum([it @ areas for it, areas in zip(self.arrays, self.areas, strict=True)])
        for it in self.arrays:
            it[...] = 0
        return total


class Vertices:
    """Two ranks share a column of vertices. Those on a wall stand for half a cell."""

    dim = 2

    def __init__(self):
        self.arrays = [np.zeros((9, 7)), np.zeros((9, 7))]

        def declare(steering, rank):
            fields = {"f": Field(writable=True, association="vertex")}
            mesh = steering.mesh("m", domain=(0, 0, 120, 80), cells=(12, 8), fields=fields)
            mesh.set_layout(0, (6 * rank, 0), (6 * rank + 6, 8))
            mesh["f"] = lambda: self.arrays[rank]
            return mesh

        self.ranks = Ranks(declare, 2)

    def take_integral(self):
        total = sum([np.pad([10] * 7, 1, constant_values=5) @ it @ [5, *[10] * 5, 5] for it in self.arrays])
        for it in self.arrays:
            it[...] = 0
        return total


HALVES = [(0, (0, 0), (6, 8)), (0, (6, 0), (12, 4)), (0, (6, 4), (12, 8))]
MESHES = {
    "uniform": lambda random: Boxes([(2, (16 * it, 0), (16 * it + 16, 32)) for it in range(3)], 3, levels=3),
    "tiled": lambda random: Boxes([HALVES[0], (1, (12, 0), (24, 8)), (2, (24, 16), (48, 32))], 3, levels=3),
    "nested": lambda random: Boxes([*HALVES, (1, (4, 2), (20, 14)), (2, (12, 8), (32, 24))], 3, levels=3, nested=True),
    "layered": lambda random: Boxes(
        [(1, (0, 0, 0), (24, 16, 2)), (0, (0, 0, 1), (12, 8, 3))], 2, cells=(12, 8, 3), levels=2
    ),
    "vertices": lambda random: Vertices(),
    "triangles": lambda random: Triangles(3, random),
}


def write(mesh, name="write", **args):
    return mesh.ranks.outcome(mesh.ranks.command(name, field="f", **args))


def some_shape(random, kind):
    if kind == "box":
        return shapely.box(*random.uniform((1, 1), (50, 30)), *random.uniform((70, 50), (119, 79)))
    blobs = [shapely.MultiPoint(random.uniform((-20, -9), (140, 89), (7, 2))).convex_hull for _ in range(2)]
    return blobs[0] if kind == "convex" else (blobs[0] | blobs[1]) - shapely.Point(60, 40).buffer(12, 3)


@pytest.mark.parametrize("kind", ["box", "convex", "with a hole"])
@pytest.mark.parametrize("name", MESHES)
def test_what_an_edge_has_lost_is_reported_exactly(name, kind):
    random = np.random.default_rng(len(name + kind))
    mesh = MESHES[name](random)
    for _ in range(25):
        shape = some_shape(random, kind)
        values = random.uniform(random.choice([-1, 0.5]), 1, random.integers(1, 9, mesh.dim))
        region = shape.bounds if kind == "box" else polygon(shape)
        array = {"value": values, "resample": "mean"}
        receipt = mesh.ranks.receipt(mesh.ranks.command("write", field="f", region=region, how="add", **array))
        xs, ys = [np.linspace(*shape.bounds[axis::2], values.shape[-1 - axis] + 1) for axis in (0, 1)]
        shares = shapely.area(
            shapely.box(xs[:-1], ys[:-1, None], xs[1:], ys[1:, None]) & shape & shapely.box(0, 0, 120, 80)
        )
        amounts = values * shares * (30 / len(values) if mesh.dim == 3 else 1)
        lost, size = amounts.sum() - mesh.take_integral(), np.abs(amounts).sum()
        (tally,) = receipt.tallies
        assert tally.misplaced == pytest.approx(lost / size, abs=1e-7)
        assert tally.edge_asked - tally.edge_changed == pytest.approx(lost, abs=1e-7 * size)
        if receipt.fate == "applied":  # No rank alone has found it partial.
            assert receipt.outcome(whole=True).status == ("partial" if abs(lost) > 0.01 * size else "applied")


@pytest.mark.parametrize(
    ("name", "box", "values"),
    [
        ("tiled", (45.1, 0, 75.1, 40), np.ones((4, 3))),
        ("uniform", (51.2, 20, 61.2, 60), [[1.0, -1.0]]),
        ("long triangles", (10, 22, 110, 58), np.ones((2, 30))),
    ],
    ids=["across levels", "cut and fill", "a long channel"],
)
def test_a_loss_that_no_rank_sees_alone_is_partial(name, box, values):
    random = np.random.default_rng(0)
    mesh = MESHES[name](random) if name in MESHES else Triangles(3, random, (400, 8))
    outcome = write(mesh, value=values, region=polygon(shapely.box(*box)), how="add")
    area = shapely.box(*box).area
    lost = np.mean(values) * area - mesh.take_integral()
    assert abs(lost) > 0.02 * area and (outcome.status, outcome.agreed) == ("partial", "applied")
    assert outcome.shortfall.asked - outcome.shortfall.changed == pytest.approx(lost) and "edge" in outcome.error


@pytest.mark.parametrize("name", ["uniform", "tiled", "nested"])
def test_a_write_that_a_rank_finds_partial_has_the_measured_loss(name):
    random, count = np.random.default_rng(3), 0
    mesh = MESHES[name](random)
    for _ in range(12):
        shape = shapely.MultiPoint(random.uniform((41, 11), (99, 39), (6, 2))).convex_hull
        outcome = write(mesh, value=np.ones((3, 3)), region=polygon(shape), how="add")
        lost = shape.area - mesh.take_integral()
        if outcome.status == "partial" and not outcome.agreed:
            count += 1
            assert outcome.shortfall.asked - outcome.shortfall.changed == pytest.approx(lost)
    assert count


def lake(nested):
    """Its wet cells lie between (40, 20) and (80, 60)."""
    patches = [(0, (0, 0), (12, 8)), (1, (10, 6), (14, 10))][: 1 + nested]
    values, wet = [np.zeros((8, 12)), np.zeros((4, 4))], [np.pad(np.ones((4, 4), bool), [(2, 2), (4, 4)])]

    def declare(steering, rank):
        fields = {"f": Field(writable=True, valid="wet"), "wet": Field(dtype="bool")}
        mesh = steering.mesh("m", domain=(0, 0, 120, 80), cells=(12, 8), levels=2, nested=nested, fields=fields)
        mesh.set_layout(*zip(*patches, strict=True))
        mesh["f"], mesh["wet"] = lambda: values[: len(patches)], lambda: [*wet, np.ones((4, 4), bool)][: len(patches)]
        return mesh

    return Ranks(declare)


@pytest.mark.parametrize("as_polygon", [False, True])
@pytest.mark.parametrize(
    "nested", [False, pytest.param(True, marks=unmet("bug 2204: no rank knows which hidden cells are valid"))]
)
def test_an_edge_that_lies_over_land_loses_nothing(nested, as_polygon):
    ranks = lake(nested)

    def status(*box, **how):
        region = polygon(shapely.box(*box)) if as_polygon else box
        command = ranks.command("write", field="f", value=np.ones((4, 4)), region=region, how="add")
        return ranks.outcome(command, **how).status

    assert status(26, 6, 94, 74) == "applied"
    assert status(46, 26, 74, 54) == "partial"
    assert status(26, 6, 94, 74, rules=6) == "partial"  # An old log repeats as it ran.


def test_one_writes_gain_does_not_hide_anothers_loss():
    ranks, region = MESHES["uniform"](None).ranks, polygon(shapely.box(51.2, 20, 61.2, 60))
    parts = [ranks.command("write", field="f", value=it, region=region, how="add") for it in (1, [[1, -1]], [[-1, 1]])]
    outcome = ranks.outcome(*parts)
    assert (outcome.status, outcome.part) == ("partial", 2)
    assert ranks.outcome(*parts, rules=6).status == "applied"  # An old log repeats as it ran.


@pytest.mark.parametrize(("lost", "status"), [(0.02, "partial"), (0.005, "applied")])
def test_a_scatter_reports_what_its_edge_has_lost(lost, status):
    mesh, east = Boxes(HALVES, 2), 60 / (1 - lost)
    outcome = write(mesh, "scatter", values=np.ones((50, 50)), region=(0, 0, east, 80))
    assert outcome.status == status
    assert outcome.shortfall.asked - outcome.shortfall.changed == pytest.approx(east * 80 - mesh.take_integral())


@pytest.mark.parametrize(("lost", "status"), [(0.02, "partial"), (0.005, "applied"), (0.0003, "applied")])
def test_an_add_reports_what_rounding_has_lost(lost, status):
    mesh = Boxes(HALVES, 2, fill=1024, dtype="float32")
    step = float(np.spacing(np.float32(1024)))
    outcome = write(mesh, "add", value=step / (1 - lost))
    assert (outcome.status, outcome.shortfall.rounded) == (status, 96)
    assert 1 - outcome.shortfall.changed / outcome.shortfall.asked == pytest.approx(lost)


@pytest.mark.parametrize("signs", [(1, 0), (1, -1)])
def test_a_source_that_is_finer_than_the_cells_is_not_rounded_away_in_silence(signs):
    mesh, source = Boxes(HALVES, 2, fill=1e5, dtype="float32"), np.zeros((160, 240))
    source[(25, 105), (25, 205)] = signs
    outcome = write(mesh, value=source, how="add")
    assert all([(it == 1e5).all() for it in mesh.arrays])
    assert (outcome.status, outcome.shortfall.rounded) == ("partial", np.count_nonzero(signs))


@unmet("bug 708: rounding by under 0.01% is not reported")
def test_an_add_reports_the_faintest_rounding():
    mesh = Boxes(HALVES, fill=1, dtype="float32")
    assert write(mesh, "add", value=0.001).shortfall or mesh.arrays[0].item(0) == pytest.approx(1.001, 1e-12)


@unmet("bug 1759: only the sum of all ranks' receipts shows such a loss")
def test_a_loss_is_partial_though_a_node_is_not_heard():
    ranks, region = MESHES["uniform"](None).ranks, polygon(shapely.box(51.2, 20, 61.2, 60))
    receipt = ranks.receipt(ranks.command("write", field="f", value=[[1, -1]], region=region, how="add"))
    assert receipt.outcome(whole=False).status == "partial"


def test_a_write_that_arrives_whole_has_no_shortfall():
    mesh, values = Boxes(HALVES, 2, fill=1, dtype="float32"), np.exp(-np.arange(96.0).reshape(8, 12))
    for args in ({"value": values}, {"value": 0.1}, {"value": [[1.0]], "region": polygon(shapely.box(10, 10, 70, 50))}):
        outcome = write(mesh, how="add", **args)
        assert (outcome.status, outcome.shortfall) == ("applied", None)


@pytest.mark.parametrize("name", ["uniform", "layered", "triangles"])
@pytest.mark.parametrize("apart", [0, -3, 0.1])
def test_an_extreme_replaces_the_cells_that_two_polygons_cover_between_them(name, apart):
    mesh = MESHES[name](np.random.default_rng(0))
    west = shapely.Polygon([(0, 0), (51, 0), (67, 80), (0, 80)])
    east = shapely.Polygon([(51 + apart, 0), (120, 0), (120, 80), (67 + apart, 80), (55.8 + apart, 24)])
    write(mesh, value=10)
    region = {"type": "MultiPolygon", "coordinates": [polygon(it)["coordinates"] for it in (west, east)]}
    write(mesh, value=np.full([1] * mesh.dim, 4.0), region=region, resample="max")
    assert {value for it in mesh.arrays for value in it.flat} == ({4, 10} if apart > 0 else {4})
