"""A handler that fails half way, and a solver that dies once the file `halt` has come and gone."""

import json
import os
import pathlib
import sys
import time

import numpy as np

import livesteer

replay, total, step = sys.argv[1:], np.zeros(1), 0
steering = livesteer.attach(replay=replay[0] if replay else None)


@steering.parameters("rain").command
def fall(target, millimetres: np.ndarray):
    millimetres /= 1000
    total[0] += millimetres.sum()
    raise ValueError("the gauge is full")


while step < int(replay[1]) if replay else not pathlib.Path("stop").exists():
    time.sleep(0 if replay else 0.01)
    if pathlib.Path("halt").exists():
        pathlib.Path("halted").touch()
        while pathlib.Path("halt").exists():
            time.sleep(0.01)
        os._exit(1)
    step += 1
    steering.apply(step)
    steering.publish(step, step)
steering.close()
print(json.dumps({"step": step, "total": total[0]}))
