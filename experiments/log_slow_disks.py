"""Acks through three gateways while the log's disks are slow. It needs strace, which delays each sync.

python -m experiments.log_slow_disks FOLDER 100,100,100
"""

from __future__ import annotations

import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import livesteer
from tests.support.deployment import deployment

RATE, SECONDS, CLIENTS = 4.0, 150.0, 24


def main(home: Path, delays_ms: list[int]) -> None:
    home.mkdir()
    with deployment(home) as site:
        site.init("--gateway-hosts", ",".join(["127.0.0.1"] * 3), "--budget", 0.5)
        for index, ms in enumerate(delays_ms):
            slowly = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync,fdatasync"]
            slowly += ["-e", f"inject=fsync,fdatasync:delay_enter={1000 * ms}"]
            site.start(f"log{index}", *slowly * bool(ms), "livesteer", "log", "--dir", site.folder, "--index", index)
            site.role("gateway", "--index", index, name=f"gateway{index}")
        site.role("station", "--index", 0), site.role("agent"), site.solver()
        place = json.loads((site.folder / "connection.json").read_text())
        with site.connect(timeout=120) as run:
            run["tally"].command("note", number=0).wait()
        time.sleep(12)  # for the third member to join
        runs = [livesteer.connect(place["gateways"][it % 3], token=place["token"]) for it in range(CLIENTS)]
        tallies = [run["tally"] for run in runs]

        def send(number: int, due: float) -> float:
            tallies[number % CLIENTS].command("note", number=number)
            return time.monotonic() - due

        with ThreadPoolExecutor(CLIENTS) as pool:
            due, sent = time.monotonic(), []
            for number in range(round(RATE * SECONDS)):
                due += random.expovariate(RATE)
                time.sleep(max(due - time.monotonic(), 0))
                sent.append(pool.submit(send, number, due))
        waits_ms = 1000 * np.percentile([it.result() for it in sent], [50, 90, 99, 100])
        print("RESULT p50, p90, p99, max:", waits_ms.round(), runs[0].status().problems)


if __name__ == "__main__":
    main(Path(sys.argv[1]), list(map(int, sys.argv[2].split(","))))
