"""Lets `cost.py --count` count or time the calls of a running process. SIGRTMIN starts, and the next one stops."""

import cProfile
import json
import os
import signal
import sys

profile = cProfile.Profile()
counts = {}  # by a function's identity: its code, its calls and its bytecodes


def enter(frame, event, _):
    def step(frame, event, _):
        row[2] += event == "opcode"

    row = counts.setdefault(id(frame.f_code), [frame.f_code, 0, 0])
    row[1] += 1
    frame.f_trace_opcodes, frame.f_trace_lines = True, False
    return step


def name_of(code):
    return code if isinstance(code, str) else f"{os.path.basename(code.co_filename)}:{code.co_qualname}"


def toggle(*_):
    if not (sys.gettrace() or sys.getprofile()):
        return profile.enable() if os.environ["PROBE"] == "us" else sys.settrace(enter)
    sys.settrace(None)
    profile.disable()
    timed = [(it.code, it.callcount, it.inlinetime * 1e6) for it in profile.getstats()]
    rows = [(name_of(code), *rest) for code, *rest in timed or counts.values()]
    with open(f"{os.environ['COUNTS']}/{os.getpid()}", "w") as file:
        json.dump(rows, file)


signal.signal(signal.SIGRTMIN, toggle)
