"""Notes each start and its input in `starts`. The nth ends as the nth argument says: a status, or minus a signal."""

import os
import sys
import time
from pathlib import Path

import livesteer

start = int(os.environ["LIVESTEER_RESTART"])
deck = sys.stdin.read().strip()
with Path("starts").open("a") as file:
    print(start, deck, file=file)
steering = livesteer.attach()
for step in range(3):
    steering.apply(step)
    steering.publish(step, float(step))
    time.sleep(0.01)
if (fate := int(sys.argv[1 + start])) < 0:
    os.kill(os.getpid(), -fate)
if fate:
    os._exit(fate)
steering.close()
