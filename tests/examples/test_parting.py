"""A job in which only some ranks pass `last` ends, and says why."""

import subprocess
import sys

import pytest

from tests.examples.support import simulation


@pytest.mark.parametrize(
    ("others_last_step", "patience_s", "told"),
    [(20, 1000, "others have called close() with no last step"), (30, 0.3, "only some ranks passed last=True")],
)
def test_the_job_ends_with_the_cure(tmp_path, others_last_step, patience_s, told):
    command = [sys.executable, "-m", "livesteer", "run", "--ranks", "2", "--dir", tmp_path / "run", "--"]
    command += simulation("parting", others_last_step, patience_s)
    ended = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert ended.returncode and told in ended.stderr and "pass last=True on all ranks" in ended.stderr
