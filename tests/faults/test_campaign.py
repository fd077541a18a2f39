"""`python -m faults` as a terminal runs it."""

import os
import signal
import subprocess
import sys

import psutil
import pytest

from faults.stage import ROOT
from tests.support import wait_until


def has_ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_a_trial_has_its_own_session_and_ends_with_its_campaign(tmp_path, number):
    argv = [sys.executable, "-m", "faults", "storm-lone", "storm-lone", "--clusters=1", "--seed=1", "--rate=20"]
    with subprocess.Popen([*argv, f"--out={tmp_path / 'out'}"], cwd=ROOT, start_new_session=True) as campaign:
        try:

            def descendants():
                return psutil.Process(campaign.pid).children(recursive=True)

            wait_until(lambda: (tmp_path / "out/storm-lone-1/steps").exists())
            wait_until(lambda: any("faults.clients" in it.cmdline() for it in descendants() if not has_ended(it)))
            started = descendants()
            trial = next(it for it in started if "--multiprocessing-fork" in it.cmdline())
            assert os.getsid(trial.pid) == trial.pid
            os.killpg(campaign.pid, number)
            wait_until(lambda: campaign.poll() is not None and all(map(has_ended, started)))
        finally:
            campaign.kill()
    assert [it.name for it in (tmp_path / "out").iterdir()] == ["storm-lone-1"]
    assert not (tmp_path / "out/storm-lone-1/trial.msgpack").exists()
