"""Makes each rank note the CPU time of each `end_step`, and of its parts. See ../step_costs.py."""

import os
import sys
from time import thread_time, time

if "bench.solver" in sys.orig_argv and (folder := os.environ.get("STEP_COSTS")):
    from livesteer import _native
    from livesteer.rank.steering import Steering
    from saltmarsh.comm.sockets import SocketCommunicator

    parts, rows = [0.0] * 4, []
    traced = range(*map(int, os.environ.get("TRACED_STEPS", "0 0").split()))

    def timed(function, part, only_first=False):
        def call(*arguments):
            began = thread_time()
            result = function(*arguments)
            if not (only_first and parts[part]):
                parts[part] += thread_time() - began
            return result

        return call

    def trace(frame, event, argument, depth=[0]):  # noqa: B006
        if event in ("call", "c_call"):
            calls.append(" " * depth[0] + (frame.f_code.co_qualname if event == "call" else f".{argument.__name__}"))
        depth[0] = max(depth[0] + (event == "call") - (event == "return"), 0)

    def end_step(self, step, at, propose, last=False, real=Steering.end_step):
        ledger, accounts = self._ledger, self._boundary.accounts
        before = ledger.have + ledger.applied, accounts.controller.allowance.period, self._boundary._voter.published
        parts[:] = 0.0, 0.0, 0.0, 0.0
        propose = timed(propose, 0, only_first=True)
        if step in traced and self._comm.rank == 3:
            calls.append(f"=== {step}")
            sys.setprofile(trace)
        began = thread_time()
        result = real(self, step, at, propose, last=last)
        spent = thread_time() - began
        sys.setprofile(None)
        after = ledger.have + ledger.applied, accounts.controller.allowance.period, self._boundary._voter.published
        rows.append((time(), spent, *parts, *[int(it != then) for it, then in zip(after, before, strict=True)]))
        if not step % 32:
            with open(f"{folder}/costs-{self._comm.rank}", "a") as file:
                file.writelines([" ".join(map(str, it)) + "\n" for it in rows])
            rows.clear()
            if calls:
                with open(os.environ["TRACE"], "a") as file:
                    print(*calls, sep="\n", file=file)
                calls.clear()
        return result

    if os.environ.get("SIDE"):
        sys.path.insert(0, os.getcwd())
        from experiments.speed.one_of_many import widen

        widen("cold")
    calls = []
    Steering.end_step = end_step
    Steering.on_access = lambda self, update, real=Steering.on_access: real(self, timed(update, 3))
    SocketCommunicator.minimum = timed(SocketCommunicator.minimum, 1)
    _native.answer_staged = timed(_native.answer_staged, 2)
