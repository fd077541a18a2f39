"""A variable is served as the model means it, or is left out with the reason."""

import numpy as np
import pytest

import livesteer
from livesteer.bmi.variables import declare
from tests.bmi.models import DEPTHS, raster
from tests.commands.ranks import Ranks
from tests.support.bmi.command import steered


def declared(model):
    """The mesh's domain and the depths, or else why they are left out."""
    said = []
    with livesteer.attach() as steering:
        declare(steering, model, said.append, crs=None, time_unit="s")
        if "not shown" in said[0]:
            return said[0]
        (mesh,) = steering._commands.targets.values()
        return mesh.spec.domain, np.reshape(mesh["depth"], (3, 4)).tolist()


def lines(x, y):
    return {"grid_type": lambda _: "rectilinear", "grid_x": lambda *_: np.array(x), "grid_y": lambda *_: np.array(y)}


@pytest.mark.parametrize(
    ("habits", "falling"),
    [
        ({"grid_spacing": lambda *_: np.array([-10, 10]), "grid_origin": lambda *_: np.array([220, 500])}, 0),
        (lines([500, 510, 520, 530], [220, 210, 200]), 0),
        (lines([530, 520, 510, 500], [220, 210, 200]), (0, 1)),
        ({"grid_origin": lambda *_: (200.0, 500.0)}, ()),
        ({"value": lambda *_: DEPTHS.tolist()}, ()),
        ({"values": DEPTHS.astype("f4"), "var_type": lambda _: "float"}, ()),
        ({"values": DEPTHS.astype("i4"), "var_type": lambda _: "int"}, ()),
        ({"var_type": lambda _: "double precision"}, ()),
    ],
)
def test_each_node_of_a_raster_is_a_whole_cell_in_its_place(habits, falling):
    assert declared(raster(**habits)) == ((495, 195, 535, 225), np.flip(DEPTHS.reshape(3, 4), falling).tolist())


@pytest.mark.parametrize(
    ("habits", "reason"),
    [
        ({"grid_origin": lambda *_: None}, "get_grid_origin neither fills"),
        ({"value": lambda _, buffer: buffer}, "get_value neither fills"),
        ({"var_type": lambda _: "float32"}, "an item has 8 bytes"),
        ({"var_type": lambda _: "int64", "value": lambda *_: DEPTHS / 2}, "not int64"),
        ({"var_type": lambda _: "int64", "value": lambda *_: np.ma.masked_less(np.arange(12), 3)}, "masked"),
        (lines([500, 520, 510, 530], [200, 210, 220]), "rising or falling"),
    ],
)
def test_what_would_be_misread_is_left_out(habits, reason):
    assert reason in declared(raster(**habits))


def masked_from_the_north():
    """Its northern row is land. It also has a scalar, and saves its depths at the end."""
    values, now = np.where(DEPTHS < 5, -9999, DEPTHS), [0.0]
    model = raster(
        value=lambda name, _: np.ma.masked_equal(values, -9999) if name == "depth" else np.ones(1),
        input_var_names=lambda: ["depth", "rain"],
        var_location=lambda name: "node" if name == "depth" else "none",
        current_time=lambda: now[-1],
        time_units=lambda: "h",
        end_time=lambda: None,
        **lines([500, 510, 520, 530], [220, 210, 200]),
    )
    model.initialize, model.update = print, lambda: now.append(now[-1] + 1)
    model.set_value, model.finalize = lambda _, new: np.copyto(values, new), lambda: np.save("depths", values)
    return model


def test_masked_cells_neither_count_nor_are_written(tmp_path):
    with steered(tmp_path, "tests.bmi.test_grids:masked_from_the_north", "zoo") as run:
        total = run["grid0"].sum("depth")
        assert (total.value, total.nonfinite, run["grid0"].mean("depth").value) == (6800, 0, 8.5)
        assert run["grid0"].add("depth", 100, region=(495, 205, 505, 225)).wait().status == "applied"
        assert run["inputs"].spec.time_unit == "h"
    assert np.load(tmp_path / "depths.npy").tolist() == [-9999] * 4 + [105, *range(6, 13)]


def commanded(get, put=np.copyto, **habits):
    """The depths as a model holds them, and ranks that command it. `get` and `put` are given that array."""
    held = DEPTHS.copy()
    model = raster(value=lambda *_: get(held), input_var_names=lambda: ["depth"], **habits)
    model.set_value = lambda _, new: put(held, new)

    def declared(steering, rank):
        declare(steering, model, print, crs=None, time_unit="s")
        steering._commands.applying = True
        (target,) = steering._commands.targets.values()
        target.command(lambda target: 1 / 0, name="fail")
        return target

    return held, Ranks(declared)


CURVED = {
    "grid_type": lambda _: "structured_quadrilateral",
    "grid_size": lambda _: 12,
    "grid_x": lambda *_: np.arange(12.0) % 4,
    "grid_y": lambda *_: np.arange(12.0) // 4,
}


@pytest.mark.parametrize("habits", [{}, CURVED], ids=["raster", "curved"])
@pytest.mark.parametrize("value", [0, 20])
def test_a_write_may_move_the_mask_and_is_put_back_whole(habits, value):
    held, ranks = commanded(lambda it: np.ma.masked_less(it, 3), **habits)
    write = ranks.command("set", field="depth", value=value)
    assert ranks.apply(write, ranks.command("fail")).undone and held.tolist() == DEPTHS.tolist()
    assert ranks.apply(write).fate == "applied"
    assert held.tolist() == [*([value] * 2 if habits else [1, 2]), *[value] * 10]


def test_an_add_leaves_masked_nodes_of_a_curved_grid_alone():
    held, ranks = commanded(lambda it: np.ma.masked_less(it, 3), **CURVED)
    assert ranks.run("add", field="depth", value=10).fate != "failed" and held.tolist() == [1, 2, *range(13, 23)]


@pytest.mark.parametrize(("factor", "rules", "fate"), [(1, 5, "applied"), (1, 4, "failed"), (1.00001, 5, "failed")])
def test_a_model_may_round_what_it_is_given(factor, rules, fate):
    _, ranks = commanded(np.copy, lambda held, new: np.copyto(held, np.float32(new * factor)))
    assert ranks.apply(ranks.command("set", field="depth", value=0.1), rules=rules).fate == fate


@pytest.mark.parametrize(("rules", "calls"), [(5, 1), (4, 0)])
def test_a_set_to_the_present_value_reaches_the_model(rules, calls):
    heard = []
    _, ranks = commanded(np.copy, lambda *_: heard.append(1), var_location=lambda _: "none")
    assert ranks.apply(ranks.command("set", depth=DEPTHS), rules=rules).fate == "applied" and len(heard) == calls


def test_a_mark_that_appears_after_a_write_stays_masked():
    dry = np.zeros(12, bool)
    held, ranks = commanded(lambda it: np.ma.array(np.where(dry, -9999, it), mask=dry), **CURVED)
    assert ranks.run("add", field="depth", value=1).fate == "applied"
    dry[:2] = True
    assert ranks.run("add", field="depth", value=1).fate != "failed" and -9998 not in held
