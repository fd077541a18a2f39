"""Resuming gives the result of an unbroken run."""

import json
import os
import signal

import pytest

from livesteer import Region
from saltmarsh import SaltmarshError, checkpoint, launch, run
from tests.saltmarsh.helpers import result, small


def refine_early(boundary):
    if boundary.step == 3:
        boundary.model.refine(Region.parse([8000, 2000, 10000, 4000]), 1, 40)


@pytest.mark.parametrize(
    ("before", "after"),
    [
        ({"ranks": 3, "move_fraction": 0.2}, {"ranks": 5, "placement": "scattered"}),
        ({"ranks": 4, "placement": "scattered", "steering": True}, {"ranks": 1, "steering": True}),
        ({"ranks": 1}, {"ranks": 2}),
    ],
)
def test_a_killed_run_resumes_on_other_ranks(tmp_path, before, after):
    def die(boundary):
        refine_early(boundary)
        if boundary.step == 37 and boundary.comm.rank == boundary.comm.size - 1:
            os.kill(os.getpid(), signal.SIGKILL)

    def resumed(boundary):
        assert boundary.step > 30

    with pytest.raises(SaltmarshError, match="killed by signal 9"):
        launch(small(checkpoint_dir=tmp_path, checkpoint_every=10, **before), die)
    summary = launch(small(checkpoint_dir=tmp_path, resume=True, **after), resumed)
    assert result(summary) == result(run(small(), refine_early))
    assert steps_kept(tmp_path) == [20, 30, 60]


def steps_kept(folder):
    return sorted(json.loads((it / "checkpoint.json").read_text())["step"] for it in folder.iterdir() if it.is_dir())


def test_clean_ends_push_out_no_regular_checkpoint(tmp_path):
    for steps in (31, 32, 33, 34):
        run(small(steps=steps, checkpoint_dir=tmp_path, checkpoint_every=10, checkpoints_kept=2, resume=True))
    assert steps_kept(tmp_path) == [20, 30, 33, 34]
    (earlier,) = tmp_path.glob("*-20-*")
    with pytest.raises(SaltmarshError, match=r"copy its checkpoint\.json into"):
        run(small(checkpoint_dir=earlier, resume=True))
    (tmp_path / "checkpoint.json").write_bytes((earlier / "checkpoint.json").read_bytes())
    assert result(run(small(checkpoint_dir=tmp_path, resume=True))) == result(run(small()))


def test_a_crash_while_writing_leaves_the_last_checkpoint(tmp_path, monkeypatch):
    def crash_at_the_next(boundary):
        if boundary.step == 20:
            monkeypatch.setattr(checkpoint, "_sync_folder", lambda path: os._exit(1))

    with pytest.raises(SaltmarshError):
        launch(small(ranks=2, checkpoint_dir=tmp_path, checkpoint_every=10), crash_at_the_next)
    assert json.loads((tmp_path / "checkpoint.json").read_text())["step"] == 10
    assert result(run(small(checkpoint_dir=tmp_path, resume=True))) == result(run(small()))


def test_a_run_that_died_before_its_first_checkpoint_starts_again(tmp_path):
    assert result(run(small(checkpoint_dir=tmp_path, resume=True))) == result(run(small()))
    with pytest.raises(SaltmarshError, match="no folder"):
        run(small(checkpoint_dir=tmp_path / "mistyped", resume=True))


def test_checkpoints_that_do_not_fit_are_refused_and_kept(tmp_path):
    run(small(steps=5, checkpoint_dir=tmp_path))
    with pytest.raises(SaltmarshError, match="add --resume"):
        run(small(checkpoint_dir=tmp_path))
    with pytest.raises(SaltmarshError, match="--seed 0, not 3"):
        run(small(checkpoint_dir=tmp_path, resume=True, seed=3))

    (values,) = tmp_path.glob("*/0.values")
    values.write_bytes(values.read_bytes()[:-8])
    with pytest.raises(SaltmarshError, match="wrong length"):
        run(small(checkpoint_dir=tmp_path, resume=True))

    for text, message in (('{"format": 3}', "has format 3"), ('{"format": 1, "fol', "damaged")):
        (tmp_path / "checkpoint.json").write_text(text)
        with pytest.raises(SaltmarshError, match=message):
            run(small(checkpoint_dir=tmp_path, resume=True))
