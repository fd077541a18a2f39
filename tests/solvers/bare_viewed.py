"""Parameters with the view of bare_view.py."""

import itertools
import time

import livesteer

steering = livesteer.attach()
steering.parameters("knobs", gain=livesteer.Param(1.0)).view("bare", "bare_view:Bare")
for step in itertools.count():
    steering.apply(step)
    steering.publish(step, step)
    time.sleep(0.01)
