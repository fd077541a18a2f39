"""Memory limits of control groups, on a made-up /proc and /sys, and what a rank loads."""

import subprocess
import sys

import psutil
import pytest

from livesteer.model.memory import available_bytes, limits

V2 = ("0::/job/step\n", "", "memory.max", "memory.current", "inactive_file", "max")
V1 = (
    "5:cpu:/\n4:memory:/job/step\n",
    "memory",
    "memory.limit_in_bytes",
    "memory.usage_in_bytes",
    "total_inactive_file",
    2**63,
)


@pytest.mark.parametrize(("membership", "mount", "limit", "used", "cache", "unlimited"), [V1, V2])
def test_a_limit_on_the_whole_job_counts_and_its_cache_does_not(
    tmp_path, membership, mount, limit, used, cache, unlimited
):
    (tmp_path / "proc/self").mkdir(parents=True)
    (tmp_path / "proc/self/cgroup").write_text(membership)
    for group, most in (("job", 9000), ("job/step", unlimited)):
        (folder := tmp_path / "sys/fs/cgroup" / mount / group).mkdir(parents=True)
        for name, text in (
            (limit, most),
            (used, 5000),
            ("memory.stat", f"anon 4000\n{cache} 600\n{cache.replace('inactive', 'active')} 400"),
        ):
            (folder / name).write_text(f"{text}\n")
    assert available_bytes(tmp_path) == 5000


def test_with_no_groups_the_machine_is_the_limit(tmp_path):
    assert available_bytes(tmp_path) == pytest.approx(psutil.virtual_memory().available, rel=0.5)
    assert [total for _, total in limits(tmp_path)] == [psutil.virtual_memory().total]


def test_a_rank_loads_no_networking_unless_it_talks_to_the_log():
    code = "import sys, livesteer.rank.steering; assert not {'asyncio', 'ssl'} & set(sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)


@pytest.mark.parametrize("cache", ["active_file", "inactive_file", "slab_reclaimable"])
def test_a_group_that_is_full_of_cache_has_room(tmp_path, cache):
    """The kernel also frees what it has cached of inodes and folders, which a job with many files fills it with."""
    (tmp_path / "proc/self").mkdir(parents=True)
    (tmp_path / "proc/self/cgroup").write_text("0::/\n")
    (folder := tmp_path / "sys/fs/cgroup").mkdir(parents=True)
    for name, text in (("max", 9000), ("current", 9000), ("stat", f"anon 1000\nshmem 500\n{cache} 7500")):
        (folder / f"memory.{name}").write_text(f"{text}\n")
    assert available_bytes(tmp_path) == 7500


def test_a_group_with_no_limit_is_passed_over_until_it_gets_one(tmp_path):
    (tmp_path / "proc/self").mkdir(parents=True)
    (tmp_path / "proc/self/cgroup").write_text("4:memory:/\n")
    (folder := tmp_path / "sys/fs/cgroup/memory").mkdir(parents=True)
    stat = "inactive_file 7\ntotal_inactive_file 600"
    for name, text in (("limit_in_bytes", 2**63 - 4096), ("usage_in_bytes", 5000), ("stat", stat)):
        (folder / f"memory.{name}").write_text(f"{text}\n")
    assert len(list(limits(tmp_path))) == 1
    (folder / "memory.limit_in_bytes").write_text("9000\n")
    assert list(limits(tmp_path))[1:] == [(4600, 9000)]
    (tmp_path / "proc/self/cgroup").write_text("5:cpu:/\n")  # The process has been moved.
    assert len(list(limits(tmp_path))) == 1
