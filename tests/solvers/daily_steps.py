"""Steps of a day in the tenth year, once a file `go` is beside this one. The argument offsets the clock."""

import itertools
import pathlib
import sys
import time

import livesteer

steering = livesteer.attach()
gate = steering.parameters("gate", opened=livesteer.Param(False), at=livesteer.Param(0.0))
days, now = 3650, 0.0
for step in itertools.count(1):
    time.sleep(0.02)
    days += pathlib.Path(__file__).with_name("go").exists()
    now = 86400.0 * days + float(sys.argv[1])
    steering.agree(1.0)
    steering.apply(step, now)
    if gate["opened"] and not gate["at"]:
        gate["at"] = now
    steering.publish(step, now)
