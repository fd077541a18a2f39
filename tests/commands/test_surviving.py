"""No built-in command ends the job, or takes memory beyond its cells."""

import tracemalloc

import numpy as np
import pytest
from msgspec.structs import replace

from livesteer import BadRequest, Field
from livesteer.rank.bindings.device import libraries
from tests.commands.ranks import Ranks
from tests.rank.bindings.device.libraries import OnlyDLPack


def sea(arrays, offered=lambda it: it):
    """Each rank has two patches of 4 by 4 by 2 cells, in a stack."""

    def declare(steering, rank):
        width = 8 * len(arrays)
        mesh = steering.mesh(
            "sea", domain=(0, 0, -2, width, 4, 0), cells=(width, 4, 2), fields={"dye": Field(writable=True)}
        )
        lo = np.array([(8 * rank, 0, 0), (8 * rank + 4, 0, 0)])
        mesh.set_layout([0, 0], lo, lo + np.array([4, 4, 2]))
        mesh["dye"] = lambda array=arrays[rank]: offered(array)
        return mesh

    return Ranks(declare, len(arrays))


@pytest.mark.parametrize("resample", ["mean", "surface", "max", "min", "sample"])
@pytest.mark.parametrize("far", [1e17, 1e30])
def test_one_layer_goes_through_a_box_of_any_height(resample, far):
    ranks = sea(dye := np.zeros((1, 2, 2, 4, 4)))
    args = {"field": "dye", "values": np.full((1, 1, 1), 2.0), "region": [0, 0, -far, 4, 4, far]}
    assert ranks.run("scatter", resample=resample, **args).fate == "applied"
    assert (dye[0, 0] == 2).all() and not dye[0, 1].any()


@pytest.mark.parametrize(("heights", "said"), [((-1e30, 1e30), "too large"), ((-5e-324, 0), "too thin")])
def test_a_box_in_which_floats_cannot_place_the_layers_is_refused(heights, said):
    with pytest.raises(BadRequest, match=said):
        box = [0, 0, heights[0], 4, 4, heights[1]]
        sea(np.zeros((1, 2, 2, 4, 4))).command("scatter", field="dye", values=np.ones((2, 1, 1)), region=box)


@pytest.mark.parametrize("resample", ["surface", "max"])
def test_such_a_scatter_in_an_earlier_log_is_rejected(resample):
    ranks = sea(dye := np.zeros((2, 2, 2, 4, 4)))
    command = ranks.command("scatter", field="dye", values=np.ones((1, 1, 1)), resample=resample)
    command = replace(command, args=command.args | {"region": [0, 0, -1e30, 4, 4, 1e30]})
    assert ranks.apply(command, rules=4).fate == "rejected" and not dye.any()


def test_a_write_that_another_library_refuses_on_one_rank_is_put_back_on_all(monkeypatch):
    ranks, put = sea(dye := np.zeros((2, 2, 2, 4, 4)), OnlyDLPack), libraries.Library.put
    assert ranks.run("set", field="dye", value=1).fate == "applied"
    monkeypatch.setattr(libraries.Library, "put", lambda *given: 1 / np.shares_memory(given[1], dye[0]) and put(*given))
    result = ranks.run("set", field="dye", value=2)
    assert (result.fate, result.changed) == ("failed", ()) and (dye == 1).all()


def test_a_solver_may_ask_pytorch_for_deterministic_algorithms(request):
    torch = pytest.importorskip("torch")
    torch.use_deterministic_algorithms(True)
    request.addfinalizer(lambda: torch.use_deterministic_algorithms(False))
    ranks = sea(dye := torch.zeros((1, 2, 2, 4, 4), dtype=torch.float64))
    assert ranks.run("set", field="dye", value=2).fate == "applied" and (dye == 2).all()


def test_an_array_on_faces_does_not_fit_by_having_the_shape_of_one_on_cells():
    arrays = [{"h": np.zeros((4, 4)), "q": np.zeros((4, 5 - rank))} for rank in range(2)]

    def declare(steering, rank):
        fields = {"h": Field("m", writable=True), "q": Field(association="face_x", writable=True)}
        mesh = steering.mesh("sea", domain=(0, 0, 8, 4), cells=(8, 4), fields=fields)
        mesh.set_layout(0, (4 * rank, 0), (4 * rank + 4, 4))
        for name, array in arrays[rank].items():
            mesh[name] = lambda array=array: array
        return mesh

    ranks = Ranks(declare, 2)
    assert [ranks.run("set", field=it, value=7).fate for it in "hq"] == ["applied", "rejected"]
    assert not any(it["q"].any() for it in arrays)


@pytest.mark.parametrize(("side", "fields_max"), [(2, 0.2), (512, 6)])
def test_a_group_keeps_only_the_cells_that_it_writes_and_no_more_than_a_few_fields(side, fields_max):
    bed = np.zeros((512, 512))

    def declare(steering, rank):
        mesh = steering.mesh(
            "land", domain=(0, 0, 512, 512), cells=(512, 512), fields={"bed": Field("m", writable=True)}
        )
        mesh.set_layout(0, (0, 0), (512, 512))
        mesh["bed"] = lambda: bed
        mesh.command(lambda target: 1 / 0, name="stumble")
        return mesh

    ranks = Ranks(declare)
    writes = [ranks.command("add", field="bed", value=1, region=(at, 0, at + side, side)) for at in range(40)]
    assert ranks.apply(writes[0], ranks.command("stumble")).undone  # Logging its traceback reads source files.
    tracemalloc.start()
    try:
        assert ranks.apply(*writes, ranks.command("stumble")).undone and not bed.any()
        assert tracemalloc.get_traced_memory()[1] < fields_max * bed.nbytes
    finally:
        tracemalloc.stop()
