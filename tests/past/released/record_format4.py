"""Makes format4.backup.gz. Run it in an empty folder with the Python of cdf9a99a, giving it the final maps' solver.

format5.backup.gz is what it makes with the Python of f1502234.
"""

import gzip
import subprocess
import sys
import time
from pathlib import Path

import livesteer

LIVESTEER = [sys.executable, "-m", "livesteer"]
job = subprocess.Popen([*LIVESTEER, "run", "--stay", "--budget", "1", "--", sys.executable, sys.argv[1], "closes"])
time.sleep(6)
with livesteer.connect("run") as run:
    run["water"].track("peak", "h", shape=(4, 4)).wait()
    run["water"].track("wet", "h > 0", how="duration", shape=(4, 4)).wait()
    step = run.record("quay", "water", "max", {"field": "h"}).wait().step
    run.alarm("high", "water", "max", {"field": "h"}, above=step + 5).wait()
    run.alarm("never", "water", "max", {"field": "h"}, below=0).wait()
    time.sleep(2)
    run.forget("wet").wait()
Path("end").touch()
time.sleep(4)
job.terminate()
job.wait()
subprocess.run([*LIVESTEER, "backup", "backup"], check=True)
Path("format4.backup.gz").write_bytes(gzip.compress(Path("backup").read_bytes()))
