"""Long steps. The file `pause` holds the solver, and `leap` makes each step count for a million."""

import time
from pathlib import Path

import livesteer

steering = livesteer.attach()
tally = steering.parameters("tally", level=livesteer.Param(0.0))


@tally.command(cost_s=0.01)
def note(target):
    pass


step = 0
while True:
    time.sleep(0.4)  # long steps let many commands wait
    while Path("pause").exists():
        Path("paused").touch()
        time.sleep(0.01)
    step += 10**6 if Path("leap").exists() else 1
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if step > 2 * 10**7:
        Path("past").touch()
