"""A saved model is loaded with its arrays sharing memory as they did, and only if it is the user's own."""

import os
from array import array
from types import SimpleNamespace

import numpy as np
import pytest
from numpy.lib.stride_tricks import as_strided

from livesteer import UsageError
from livesteer.bmi import checkpoints
from livesteer.launch.branching import _copy
from tests.support import unmet

MASK = np.eye(4, dtype=bool)
SWAPPED = np.dtype(float).newbyteorder()


@pytest.fixture
def save(tmp_path, monkeypatch):
    monkeypatch.setenv("LIVESTEER_DIR", str(tmp_path))
    return lambda **arrays: checkpoints.write(checkpoints.Saved(SimpleNamespace(**arrays), b"", 1), 1)


@pytest.fixture
def load(monkeypatch):
    def loaded(path):
        monkeypatch.setenv("LIVESTEER_CHECKPOINT", str(path))
        return checkpoints.of_branch(SimpleNamespace).model

    return loaded


def cells(side=4):
    return np.arange(side * side, dtype=float).reshape(side, side)


WHOLES = {
    "plain": cells,
    "large": lambda: cells(40),
    "by columns": lambda: np.asfortranarray(cells()),
    "masked": lambda: np.ma.array(cells(), mask=MASK, fill_value=-9, hard_mask=True),
    "masked owner": lambda: np.ma.array(cells(), mask=MASK).copy(),
    "swapped": lambda: cells().astype(SWAPPED),
    "swapped by columns": lambda: cells().astype(SWAPPED, order="F"),
    "swapped and masked": lambda: np.ma.array(cells().astype(SWAPPED), mask=MASK),
    "with no mask": lambda: np.ma.array(cells()),
    "in a bytearray": lambda: np.frombuffer(bytearray(cells().tobytes())).reshape(4, 4),
    "in an array": lambda: np.frombuffer(array("d", range(16))).reshape(4, 4),
}
VIEWS = {
    "flat": lambda it: it.ravel("K"),
    "part": lambda it: it[:2, ::-1],
    "data": np.ma.getdata,
    "masked": np.ma.asarray,
    "strided": lambda it: as_strided(it, (2, 2)),
    "buffer": lambda it: np.asarray(memoryview(it)),
}


@pytest.mark.parametrize("view", VIEWS)
@pytest.mark.parametrize("whole", WHOLES)
def test_a_view_still_follows_its_array_in_a_branch_and_in_a_branch_of_that(save, load, whole, view):
    own = WHOLES[whole]()
    model = SimpleNamespace(view=VIEWS[view](own), whole=own)
    loaded = load(save(**vars(load(save(**vars(model))))))
    for it in (model, loaded):
        it.whole[0, 1] += 100
        if np.ma.isMaskedArray(it.whole):
            it.whole[1, 0] = np.ma.masked
    for name in ("whole", "view"):
        expected, found = getattr(model, name), getattr(loaded, name)
        assert repr(found) == repr(expected) and found.tolist() == expected.tolist()


def test_memory_that_is_shared_in_another_way_is_not_saved(save, tmp_path):
    whole = cells()
    with pytest.raises(UsageError, match="share memory"):
        save(whole=whole, records=whole.view(np.recarray))
    assert not list(tmp_path.rglob("*.pickle"))


def test_tables_and_arrays_of_objects_are_saved(save, load):
    import pandas

    table = pandas.DataFrame({"name": ["weir", "mill"], "level": [1.0, 2.0]})
    names = np.array([["a", 1], ["b", None]], object)
    loaded = load(save(table=table, level=table["level"], names=names, first=names[0]))
    assert loaded.table.equals(table) and loaded.first.tolist() == ["a", 1]


def test_a_view_of_a_swapped_array_that_an_earlier_release_saved_is_read_rightly(save, load, monkeypatch):
    monkeypatch.setattr(checkpoints, "_by_value", lambda _: NotImplemented)  # as in release 0.3.0
    assert load(save(row=cells().astype(SWAPPED)[1])).row.tolist() == [4, 5, 6, 7]
    loaded = load(save(bed=(bed := cells().astype(SWAPPED, order="F")), again=bed, row=bed[1], other=bed.view(float)))
    assert loaded.other.tobytes() == bed.view(float).tobytes() and loaded.again is loaded.bed
    loaded.bed += 1
    assert loaded.row.tolist() == [5, 6, 7, 8]


@pytest.mark.parametrize("dtype", [float, SWAPPED])
def test_a_file_that_is_mapped_for_reading_is_saved_with_its_views(save, load, tmp_path, dtype):
    np.save(tmp_path / "rain.npy", cells().astype(dtype))
    rain = np.load(tmp_path / "rain.npy", mmap_mode="r")
    loaded = load(save(rain=rain, today=rain[1], plain=np.asarray(rain[2])))
    assert (loaded.rain.sum(), loaded.today.tolist(), loaded.plain.tolist()) == (120, [4, 5, 6, 7], [8, 9, 10, 11])


@pytest.mark.parametrize("written", ["table", "before"])
def test_a_lazy_copy_of_a_table_parts_from_it_as_it_would_have(save, load, written):
    import pandas

    table, lone = pandas.DataFrame({"level": [1.0, 2.0]}), pandas.Series([5.0])
    model = SimpleNamespace(table=table, before=table["level"], lone=lone, view=lone.to_numpy())
    loaded = load(save(**vars(load(save(**vars(model))))))
    for it in (model, loaded):
        getattr(it, written).iloc[0] = it.lone.iloc[0] = 100
    assert repr(loaded) == repr(model)


@pytest.mark.skipif(os.geteuid(), reason="only root can give a file to another user")
def test_another_users_pickle_is_loaded_only_once_it_is_trusted(save, load, tmp_path):
    theirs = save(depth=cells())
    assert load(_copy(theirs, tmp_path / "own/saved")).depth.sum() == 120
    os.chown(theirs, 54321, 54321)
    branch = _copy(theirs, tmp_path / "branch/saved")
    for path in (theirs, branch, _copy(branch, tmp_path / "next/saved")):
        with pytest.raises(UsageError, match="another user's pickle") as refusal:
            load(path)
    os.unlink(str(refusal.value).rpartition("delete ")[2])
    assert load(path).depth.sum() == 120


@unmet("bug 2281: its checkpoints don't say which tables had a sharer")
def test_a_lazy_copy_that_an_earlier_release_saved_parts_from_its_table(save, load, monkeypatch):
    import pandas

    monkeypatch.setattr(checkpoints, "_is_lazy_copy", lambda _: False)  # as in release 0.3.0
    table = pandas.DataFrame({"level": [1.0, 2.0]})
    loaded = load(save(table=table, before=table["level"]))
    loaded.table.iloc[0] = 100
    assert loaded.before.tolist() == [1, 2]
