"""`python -m experiments.final_check`: every promise, on real processes under faults, in under 6 minutes.

It needs `unshare`, `ip`, etcd, MPICH and five cores. It exits with 1 if a promise is broken, and then leaves that
trial's folder. journal/last-check.md lists the promises and the results.
"""

from __future__ import annotations

import asyncio
import os
import pickle
import secrets
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path
from random import Random

import click

from experiments.final_check import plants
from experiments.final_check.clients import Record
from experiments.final_check.hosts import FAULTS, ROOT, Hosts
from experiments.final_check.judge import Judge
from experiments.final_check.trial import Trial
from faults.site import APART
from livesteer.launch.system import ONE_THREAD

STYLES = ("ordinary", "drifting", "lending")


def faults_of(style: str, seed: int) -> list[tuple]:
    """Each style starts a third further round one shuffled list, so that together they soon have had every fault."""
    faults, first = Random(seed).sample(FAULTS, len(FAULTS)), STYLES.index(style) * len(FAULTS) // 3
    return (3 * faults)[first:]


def counts(record: Record) -> dict[str, int]:
    replies, commands = record.replies, record.commands
    return {
        "faults": len(record.faults) - len(record.pauses),
        "attempts": len({key[0] for key in record.traces}),
        "acked commands": sum(bool(it.index) for it in commands),
        "replies": len(replies),
        "of triangles": sum(it.question[0] == "bay" for it in replies),
        "updates": sum(bool(it.stream) for it in replies),
        "gathers": sum(it.question[1] == "gather" for it in replies),
        "tracks": len(record.tracks),
        "rows of records": sum(len(it.rows) for it in record.series),
        "alarms": len(record.alarms),
    }


def report(top: Path, record: Record) -> bool:
    broken, seen = Judge(record).verdict(), counts(record)
    if crashes := [it for it in top.glob("output/*") if "Traceback" in it.read_text() and "ranks" not in it.name]:
        broken["a role printed a traceback"] = crashes
    if unseen := [what for what, count in seen.items() if not count]:
        broken["the trial had none of these"] = unseen
    if not broken and (missed := plants.missed(record)):
        broken["the judge missed a planted violation"] = missed
    seen |= {
        "partial replies": sum(bool(it.missing) for it in record.replies),
        "exact tracks after a resume": sum(it.attempt > 1 and not it.steps_missed for it in record.tracks),
        "tracks that were stopped": len({(it.how, it.since_step) for it in record.tracks if "stopped" in it.problem}),
        "refused or withdrawn commands": sum(bool(it.refused) for it in record.commands),
    }
    print(f"{top.name}:", "BROKEN" if broken else f"sound, and all {len(plants.PLANTS)} planted violations were caught")
    print(" ", ", ".join(f"{count} {what}" for what, count in seen.items()))
    print("  errors:", dict(Counter(f"{what} {code}" for what, code, _ in record.errors.elements())))
    for promise, found in broken.items():
        print(f"  {promise}, {len(found)} times:", *[str(it)[-2500:] for it in found[:3]], sep="\n    ")
    return bool(broken)


@click.command()
@click.option("--seed", default=lambda: secrets.randbelow(10**6), type=int, help="A fresh one by default.")
@click.option("--style", "styles", type=click.Choice(STYLES), multiple=True, help="All at once by default.")
@click.option("--faults-s", default=140.0, help="How long the random faults go on.")
@click.option("--budget", default=0.05, help="With 0.5, tracks seldom miss a step, so more are compared exactly.")
@click.option("--keep", is_flag=True, help="Leave a sound trial's folder too.")
@click.option("--judge", type=Path, help="Only judge the record in this folder again.")
@click.option("--shm", hidden=True)
def main(
    seed: int, styles: tuple[str, ...], faults_s: float, budget: float, keep: bool, judge: Path | None, shm: str | None
) -> None:
    if judge:
        sys.exit(report(judge, pickle.loads((judge / "record").read_bytes())))
    if not shm:
        argv = [*APART, sys.executable, "-m", __package__, f"--seed={seed}", f"--faults-s={faults_s}"]
        with tempfile.TemporaryDirectory(dir="/dev/shm", prefix="final-check-") as shm:
            argv, env = [*argv, f"--shm={shm}", f"--budget={budget}", *["--keep"] * keep], os.environ | ONE_THREAD
            trials = [subprocess.Popen([*argv, f"--style={it}"], cwd=ROOT, env=env) for it in styles or STYLES]
            sys.exit(any([it.wait() for it in trials]))
    (style,) = styles
    top = Path(tempfile.mkdtemp(prefix=f"{style}-{seed}-"))
    trial = Trial(hosts := Hosts(top, shm, style, budget, seed), seed)
    record = asyncio.run(trial.run(faults_of(style, seed), faults_s))
    hosts.crash()
    (top / "record").write_bytes(pickle.dumps(record))
    if report(top, record):
        sys.exit(f"See {top}")
    if not keep:
        shutil.rmtree(top)


if __name__ == "__main__":
    main()
