"""See tests/system/test_unchanged_results.py. A BMI model that picks its own steps, and whose list of floods grows."""

import os
import sys
import time

import numpy as np

from livesteer.bmi.__main__ import steer
from tests.bmi.models import DEPTHS, raster

END = 1e9
state = {"depth": np.ma.masked_less(DEPTHS, 3), "floods": np.zeros(1), "time": 0.0, "dt": 1e-3, "step": 0}


def update():
    state["dt"] = min(0.5 / state["depth"].max(), 1.02 * state["dt"])
    state["depth"] = state["depth"] + state["dt"] * np.sin(state["depth"])
    state["floods"] = np.append(state["floods"][:1], [state["time"]] * (state["step"] % 3))
    state["step"] += 1
    if is_held := os.path.exists("hold"):
        time.sleep(0.005)
    state["time"] = END if not is_held and state["step"] >= int(sys.argv[2]) else state["time"] + state["dt"]
    print(state["dt"], state["depth"].tolist(), state["floods"].tolist(), file=trace)


model = raster(
    output_var_names=lambda: ["floods"],
    input_var_names=lambda: ["depth"],
    var_location=lambda name: "node" if name == "depth" else "none",
    var_nbytes=lambda name: state[name].nbytes,
    value=lambda name, _: state[name],
    current_time=lambda: state["time"],
)
model.update, model.set_value = update, state.__setitem__
with open("trace", "w") as trace:
    if sys.argv[1] != "plain":
        steer(model, END, 1, None, None)
    while state["time"] < END:
        update()
