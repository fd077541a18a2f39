"""Whether a restored log goes on from a checkpoint of another restore."""

import shutil

import pytest

from livesteer.rank.log.takeover import attempt_in
from tests.support.jobs import Job, connect
from tests.support.system.backup import add, start


@pytest.mark.parametrize("folder", ["run", "elsewhere"])
def test_a_checkpoint_is_refused_if_its_history_lacks_a_restored_command(site, folder):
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
    roles = start(site, 1, "--resume", "--from", "backup10", "--accept-loss")
    steer(Job(site, "second", last=90, resume="step5", checkpoints=[85], pauses=[50, 70]), [50, 70], False)
    site.end(*roles)
    site.folder = site.home / folder
    start(site, 1, "--resume", "--from", "backup30", "--accept-loss")
    assert "from another restore" in Job(site, "third", last=100, resume="step85").result()


@pytest.mark.parametrize("is_at_hand", [True, False])
def test_a_restore_that_took_every_command_from_a_checkpoint_is_no_other_history(site, is_at_hand):
    roles, job = start(site, 1), Job(site, "first", last=70, checkpoints=[65], pauses=[10, 30, 50])
    job.reach(10)
    with connect(site) as run:
        for step in (10, 30, 50):
            add(job, step, run, 1.0)
            site.must("livesteer", "backup", f"backup{step}", "--dir", site.folder)
    job.state()
    site.end(*roles)
    roles = start(site, 1, "--resume", "--from", "backup10", "--accept-loss")
    Job(site, "second", last=90, resume="step65", checkpoints=[85]).state()
    site.end(*roles)
    if not is_at_hand:
        shutil.rmtree(site.folder / "runs")
    start(site, 1, "--resume", "--from", "backup30", "--accept-loss")
    if isinstance(said := Job(site, "third", last=100, resume="step85").result(), str):
        pytest.fail(said)


def test_going_on_from_an_older_copy_of_the_log_gives_no_attempts_number_again(site):
    """Records and tracks outlive the log, and would pass for the new attempt's."""
    for attempt in (1, 2, 3):
        roles = start(site, 1, *["--resume"] * (attempt > 1))
        job = Job(site, f"job{attempt}", last=20, checkpoints=[5], resume="step5" if attempt > 1 else None)
        job.state()
        site.end(*roles)
        assert attempt_in(next(site.folder.glob("started-*"))) == attempt
        (log,) = site.folder.glob("runs/*/gateway0/log-*.sqlite")
        if attempt == 1:
            shutil.copy(log, site.home / "copy")
        shutil.copy(site.home / "copy", log)
        for mark in [*site.folder.glob("log-marks/*"), *log.parent.glob("*-mark")]:
            mark.unlink()
