"""The kernel that reads, derives and summarises the jobs of a maximum, for a field that has a formula."""

from __future__ import annotations

import math

import numpy as np

from livesteer.model.jit import Floats, FloatTable, Ints, IntTable, IntTables, helper, kernel, subroutine
from livesteer.views import formula
from livesteer.views.kernels.access import load
from livesteer.views.kernels.selection import cells_in
from livesteer.views.kernels.summaries import measure_job, next_jobs, read_job


@helper
def _operate(operation: int, x: Floats, y: Floats, out: Floats) -> None:
    """Each operation has a loop of its own, so that it is vectorised."""
    cells = range(len(out))
    if operation == formula.ADD:
        for n in cells:
            out[n] = x[n] + y[n]
    elif operation == formula.SUBTRACT:
        for n in cells:
            out[n] = x[n] - y[n]
    elif operation == formula.MULTIPLY:
        for n in cells:
            out[n] = x[n] * y[n]
    elif operation == formula.DIVIDE:
        for n in cells:
            out[n] = x[n] / y[n]
    elif operation == formula.HYPOT:
        for n in cells:
            out[n] = math.hypot(x[n], y[n])
    elif operation == formula.SQRT:
        for n in cells:
            out[n] = math.sqrt(x[n])
    elif operation == formula.NEGATIVE:
        for n in cells:
            out[n] = -x[n]
    elif operation == formula.ABSOLUTE:
        for n in cells:
            out[n] = abs(x[n])


@subroutine
def _evaluate(patches: IntTable, wheres: IntTables, steps: IntTable, job: Ints, results: FloatTable) -> None:
    """Each step's results go in a row."""
    for step in range(len(steps)):
        operation, out = steps[step, 0], results[step, : cells_in(job)]
        if operation == formula.READ:
            read_job(patches, wheres[steps[step, 1]], job, out, 0)
        elif operation == formula.CONSTANT:
            constant = load(np.int64(steps[step, 1:].ctypes.data), np.float64)
            for n in range(len(out)):
                out[n] = constant
        else:
            _operate(operation, results[steps[step, 1]], results[steps[step, 2]], out)


@kernel
def sift(
    patches: IntTable,
    jobs: IntTable,
    found: FloatTable,
    memo: FloatTable,
    wheres: IntTables,
    steps: IntTable,
    batches: Ints,
    sign: int,
    axes: FloatTable,
    edges: FloatTable,
    boxes: IntTable,
) -> int:
    """Summarise the jobs that can win, a batch at a time. Returns how many were read."""
    results, count = np.empty((len(steps), 0), np.float64), 0
    for most in batches:
        chosen = next_jobs(patches, jobs, found, most)
        if not len(chosen):
            break
        for job in chosen:
            cells = cells_in(jobs[job])
            if results.shape[1] < cells:
                results = np.empty((len(steps), cells), np.float64)
            _evaluate(patches, wheres, steps, jobs[job], results)
            measure_job(patches, jobs[job], found[job], memo, results[-1, :cells], sign, (axes, edges, boxes))
        count += len(chosen)
    return count
