"""`reducing._reduce` as one CUDA kernel, for CuPy. It reads each cell once, and has no temporaries.

The field and the condition become lines of C, by running their recipes on names in place of arrays.
"""

from __future__ import annotations

from functools import lru_cache, partial
from types import SimpleNamespace
from typing import Any

import numpy as np

from livesteer.model.remote import Reduction
from livesteer.rank.bindings.device.libraries import Library
from livesteer.rank.bindings.device.recipes import IN_C, Wrapped, evaluate, inputs_of

_THREADS = 256
_SOURCE = """
// NumPy keeps bools as bools.
__device__ bool add(bool a, bool b) { return a || b; }
__device__ bool multiply(bool a, bool b) { return a && b; }
template <class A, class B> __device__ double add(A a, B b) { return a + b; }
template <class A, class B> __device__ double multiply(A a, B b) { return a * b; }

struct Found { double value; int at, count, bad, bad_at; };

__device__ void merge(Found &it, const Found &other) {
    bool wins = other.value > it.value || (other.value == it.value && other.at < it.at);
    if (!SIGN) it.value += other.value;
    else if (other.count && (!it.count || wins)) it.value = other.value, it.at = other.at;
    if (other.bad && (!it.bad || other.bad_at < it.bad_at)) it.bad_at = other.bad_at;
    it.count += other.count, it.bad += other.bad;
}

extern "C" __global__ void summarise(const long long *table, double *out, long long width, long long height,
                                     long long pitch_y, long long pitch_z PARAMETERS) {
    __shared__ Found all[THREADS];
    const long long *job = table + blockIdx.x * (3 + INPUTS);
    const int nx = width, ny = height, end = nx * (ny * (job[2] - 1) + job[1]);
    Found own = {};
    for (int at = threadIdx.x; at < end; at += THREADS) {
        int x = at % nx, y = at / nx % ny;
        if (x >= job[0] || y >= job[1]) continue;
        long long place = x + y * pitch_y + at / nx / ny * pitch_z;
        EVALUATE
        if (holds == 0) continue;
        bool counts = !isnan(value) && !isnan(holds);
        Found cell = {counts ? (SIGN < 0 ? -value : value) : 0.0, at, counts, !counts || isinf(value), at};
        merge(own, cell);
    }
    all[threadIdx.x] = own;
    for (int apart = THREADS / 2; apart; apart /= 2) {
        __syncthreads();
        if (threadIdx.x < apart) merge(all[threadIdx.x], all[threadIdx.x + apart]);
    }
    if (threadIdx.x) return;
    own = all[0];
    long long place = own.at % nx + own.at / nx % ny * pitch_y + own.at / nx / ny * pitch_z;
    double rows[] = {1.0 * own.count, 1.0 * own.bad, 1.0 * own.bad_at, SIGN ? 1.0 * own.at : own.value WINNERS};
    for (int row = 0; row < sizeof rows / 8; row++) out[row * gridDim.x + blockIdx.x] = rows[row];
}
"""


class _Lines(Library):
    """Its arrays are C expressions, and each function adds a line."""

    def __init__(self) -> None:
        self.lines: list[str] = []
        self.xp = SimpleNamespace(**{name: partial(self._add, form) for name, form in IN_C.items()})

    def number(self, value: float, beside: Any) -> str:
        return f"__longlong_as_double({np.float64(value).view(np.uint64)}ULL)"

    def widen(self, array: Any) -> Any:
        return f"double({array})"

    def run(self, program: Any, operands: list[Any]) -> Any:
        xp = SimpleNamespace(**{name: getattr(np, name) for name in (*IN_C, "float64")})
        xp.asarray, xp.ones_like = lambda it, dtype: it, lambda it, dtype: Wrapped(self, "1.0")
        return program.evaluate([Wrapped(self, it) for it in operands], xp).array

    def _add(self, form: str, *operands: str) -> str:
        self.lines.append(f"auto v{len(self.lines)} = {form.format(*operands)};")
        return f"v{len(self.lines) - 1}"


def source(reduction: Reduction, dtypes: tuple[np.dtype, ...], numbers: int) -> str:
    code = _Lines()
    given: dict[Any, str] = {name: f"double(a{at}[job[{3 + at}] + place])" for at, name in enumerate(reduction.inputs)}
    given |= {at: f"n{at}" for at in range(numbers)}
    value = evaluate(reduction.field, given.get, code) if reduction.field else 0
    holds = evaluate(reduction.where, given.get, code) if reduction.where else 1
    parameters = [f", const {_in_c(it)} *a{at}" for at, it in enumerate(dtypes)]
    macros = {
        "THREADS": _THREADS,
        "SIGN": reduction.sign,
        "INPUTS": len(dtypes),
        "PARAMETERS": "".join([*parameters, *[f", double n{at}" for at in range(numbers)]]),
        "EVALUATE": " ".join([*code.lines, f"double value = {value}, holds = {holds};"]),
        "WINNERS": "".join([f", {given[name]}" for name in inputs_of(reduction.field) if reduction.sign]),
    }
    return "".join([f"#define {name} {text}\n" for name, text in macros.items()]) + _SOURCE


def reduce(cupy: Any, reduction: Reduction, numbers: list[float], arrays: list[Any], job: np.void, table: Any) -> Any:
    """The arrays are in C order. `job` is any of those in the table."""
    kernel = _kernel(cupy, reduction, tuple([it.dtype for it in arrays]), len(numbers))
    out = cupy.empty((4 + len(inputs_of(reduction.field)) * bool(reduction.sign), len(table)))
    kernel((len(table),), (_THREADS,), (table, out, *job["sides"][:2], *job["pitch"], *arrays, *numbers))
    return out


@lru_cache(256)
def _kernel(cupy: Any, *described: Any) -> Any:
    """With no fused multiply-adds, it gets the bits that the host does."""
    return cupy.RawKernel(source(*described), "summarise", options=("--fmad=false",))


def _in_c(dtype: np.dtype) -> str:
    if dtype.kind in "fb":
        return {1: "bool", 4: "float", 8: "double"}[dtype.itemsize]
    return "un" * (dtype.kind == "u") + "signed " + {1: "char", 2: "short", 4: "int", 8: "long long"}[dtype.itemsize]
