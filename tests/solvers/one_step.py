"""A solver that waits for the file `go`, takes one step, and hangs."""

import os
import time

import livesteer

steering = livesteer.attach()
steering.parameters("gate", opening=livesteer.Param(0.0))
while not os.path.exists("go"):
    time.sleep(0.01)
steering.agree(1.0)
steering.apply(1, 1.0)
steering.publish(1, 1.0)
open("stepped", "w").close()
time.sleep(600)
