"""What the real clocks charge for a call in which a rank stands still."""

import os
import signal
import subprocess
import sys
import time

STOP_S = 0.5
RANK = """
import signal
from livesteer.budget.sensor import ANSWERS, Sensor

sensor = Sensor(0)
sensor.begin()
signal.raise_signal(signal.SIGSTOP)
sensor.end(ANSWERS)
print(sensor._spent_s[ANSWERS])
"""


def test_the_time_for_which_a_rank_is_stopped_is_not_charged_to_steering():
    with subprocess.Popen([sys.executable, "-c", RANK], stdout=subprocess.PIPE) as rank:
        try:
            os.waitpid(rank.pid, os.WUNTRACED)
            time.sleep(STOP_S)
        finally:
            rank.send_signal(signal.SIGCONT)
        charged_s = float(rank.communicate()[0])
    assert charged_s < STOP_S / 2
