"""Two restores of one run go different ways, each in a folder of its own."""

import pytest

from tests.support.jobs import Job, connect
from tests.system.test_backup import add, start


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="bug 796: a checkpoint doesn't name its log")
def test_a_new_folder_refuses_a_checkpoint_whose_history_lacks_a_restored_command(site):
    def steer(job, steps, backs_up):
        job.reach(steps[0])
        with connect(site) as run:
            for step in steps:
                add(job, step, run, float(step))
                if backs_up:
                    site.must("livesteer", "backup", f"backup{step}", "--dir", site.folder)
        job.state()

    roles = start(site, 1)
    steer(Job(site, "first", last=40, checkpoints=[5], pauses=[10, 30]), [10, 30], True)
    site.end(*roles)
    roles = start(site, 1, "--resume", "--from", "backup10")
    steer(Job(site, "second", last=90, resume="step5", checkpoints=[85], pauses=[50, 70]), [50, 70], False)
    site.end(*roles)
    site.folder = site.home / "elsewhere"
    start(site, 1, "--resume", "--from", "backup30")
    if not isinstance(Job(site, "third", last=100, resume="step85").result(), str):
        pytest.fail("it was accepted")
