"""The shallow-water step: first-order finite volumes, Rusanov fluxes and hydrostatic reconstruction.

Field arrays hold interiors only. Each patch is copied into a padded scratch tile, whose ring of ghost cells is filled
from its neighbours: local rows, or strips that other ranks sent. A face between levels is always computed at the finer
side's resolution, by both sides from the same numbers, so what leaves one patch enters the other.

The tile's planes lie in one array at offsets known when compiling, and are indexed without signs. That is what lets
LLVM vectorise the loops. There is no fast-math, so vector and scalar code agree to the last bit.
"""

from __future__ import annotations

import numpy as np
from numba import njit
from numba import uint64 as at

from saltmarsh.options import PATCH_SIZE_MAX
from saltmarsh.quadtree import EAST, NORTH, SOUTH, WEST

GRAVITY = 9.81
FRICTION = 0.004
STILL_M = 1e-4  # shallower water doesn't move
VELOCITY_MAX = 50.0
MM_PER_HOUR = 1 / 3.6e6
COURANT = 0.45  # depths stay positive up to 0.5

# Columns of the table of faces, and of the per-row measurements.
SIDE, SOURCE, FINER, OFFSET = range(4)
SPEED_SQUARED, DEEPEST, SHALLOWEST = range(3)

_PLANE = (PATCH_SIZE_MAX + 2) ** 2 + 68
_LEVEL, _U, _V, _BED, _WAVE, _RAIN = (plane * _PLANE for plane in range(6))
_FLUX_X, _FLUX_Y = 6 * _PLANE, 10 * _PLANE  # four planes each: volume, push on either side, sideways momentum
SCRATCH = 14 * _PLANE

Cell = tuple[float, float, float, float, float]  # level, normal and sideways velocity, bed, wave speed
State = tuple[np.ndarray, np.ndarray, np.ndarray, np.ndarray]  # level, u, v, bed; each flattened

kernel = njit(cache=True, error_model="numpy")
inlined = njit(cache=True, error_model="numpy", inline="always")


@inlined
def _larger(a: float, b: float) -> float:
    return a if a > b else b


@inlined
def _wave(level: float, u: float, v: float, bed: float) -> float:
    return _larger(abs(u), abs(v)) + np.sqrt(GRAVITY * _larger(level - bed, 0.0))


@inlined
def _flux(low: Cell, high: Cell) -> tuple[float, float, float, float]:
    sill = _larger(low[3], high[3])
    h0, h1 = _larger(low[0] - sill, 0.0), _larger(high[0] - sill, 0.0)
    q0, q1 = h0 * low[1], h1 * high[1]
    wave = _larger(low[4], high[4])
    carried = 0.5 * (q0 * low[1] + q1 * high[1] - wave * (q1 - q0))
    pressure = 0.25 * GRAVITY * (h1 * h1 - h0 * h0)
    sideways = 0.5 * (q0 * low[2] + q1 * high[2] - wave * (h1 * high[2] - h0 * low[2]))
    return 0.5 * (q0 + q1 - wave * (h1 - h0)), carried + pressure, carried - pressure, sideways


@inlined
def _cell(w: np.ndarray, k: int, normal: int, sideways: int) -> Cell:
    return w[at(_LEVEL + k)], w[at(normal + k)], w[at(sideways + k)], w[at(_BED + k)], w[at(_WAVE + k)]


@inlined
def _edge(side: int, n: int, pitch: int) -> tuple[int, int]:
    """Where the cells along one side of an n by n block start, and their stride."""
    return (n - 1 if side == EAST else (n - 1) * pitch if side == NORTH else 0), (pitch if side < SOUTH else 1)


@kernel
def _read_edge(state: State, row: int, full: int, side: int, n: int, out: np.ndarray, start: int) -> None:
    first, stride = _edge(side, n, n)
    level, u, v, bed = state
    for j in range(n):
        k = first + j * stride
        out[at(start + j)] = level[at(row * n * n + k)]
        k += full * row * n * n
        out[at(start + n + j)] = u[at(k)]
        out[at(start + 2 * n + j)] = v[at(k)]
        out[at(start + 3 * n + j)] = bed[at(k)]


@kernel
def pack_strips(state: State, full: int, n: int, rows: np.ndarray, sides: np.ndarray) -> np.ndarray:
    """The edge cells that other ranks need as ghosts: level, u, v and bed for each (row, side)."""
    strips = np.empty(len(rows) * 4 * n)
    for i in range(len(rows)):
        _read_edge(state, rows[i], full, sides[i], n, strips, i * 4 * n)
    return strips


@inlined
def _load(w: np.ndarray, plane: int, field: np.ndarray, row: int, n: int) -> None:
    for j in range(n):
        to, source = plane + (j + 1) * (n + 2) + 1, (row * n + j) * n
        for i in range(n):
            w[at(to + i)] = field[at(source + i)]


@inlined
def _store(w: np.ndarray, plane: int, field: np.ndarray, row: int, n: int) -> None:
    for j in range(n):
        source, to = plane + (j + 1) * (n + 2) + 1, (row * n + j) * n
        for i in range(n):
            field[at(to + i)] = w[at(source + i)]


@inlined
def _outward(side: int, n: int) -> int:
    return (1 if side < SOUTH else n + 2) * (1 if side & 1 else -1)


@kernel
def _fill_border(w: np.ndarray, side: int, n: int, tide: float) -> None:
    """Ghosts beyond the domain: the tide in the west unless it is NaN, and otherwise a wall."""
    first, stride = _edge(side, n, n + 2)
    for j in range(n):
        k = n + 3 + first + j * stride
        ghost = k + _outward(side, n)
        for plane in (_LEVEL, _U, _V, _BED):
            w[plane + ghost] = w[plane + k]
        if side == WEST and not np.isnan(tide):
            w[_LEVEL + ghost] = tide
            w[_U + ghost] = 0.0
        else:
            w[(_U if side < SOUTH else _V) + ghost] *= -1.0


@kernel
def _fill_ghosts(w: np.ndarray, side: int, n: int, strip: np.ndarray, start: int, coarser: int, offset: int) -> None:
    first, stride = _edge(side, n, n + 2)
    first += n + 3 + _outward(side, n)
    for j in range(n):
        ghost, k = first + j * stride, start + ((offset + j) >> coarser)
        w[at(_LEVEL + ghost)] = strip[at(k)]
        w[at(_U + ghost)] = strip[at(k + n)]
        w[at(_V + ghost)] = strip[at(k + 2 * n)]
        w[at(_BED + ghost)] = strip[at(k + 3 * n)]


@kernel
def _add_fine_fluxes(w: np.ndarray, side: int, n: int, strip: np.ndarray, start: int, finer: int, offset: int) -> None:
    """Replace the fluxes through part of a side by the mean of those that a finer neighbour computes."""
    first, stride = _edge(side, n, n + 2)
    normal, sideways, fluxes = (_U, _V, _FLUX_X) if side < SOUTH else (_V, _U, _FLUX_Y)
    share = 1.0 / (1 << finer)
    for j in range(n):
        k = n + 3 + first + ((offset + j) >> finer) * stride
        level, u, v, bed = strip[start + j], strip[start + n + j], strip[start + 2 * n + j], strip[start + 3 * n + j]
        other = (level, u if side < SOUTH else v, v if side < SOUTH else u, bed, _wave(level, u, v, bed))
        own = _cell(w, k, normal, sideways)
        flux = _flux(own, other) if side & 1 else _flux(other, own)
        face = fluxes + (k + _outward(side, n) if side & 1 else k)
        begun = (offset + j) & ((1 << finer) - 1)
        for part in range(4):
            w[at(face + part * _PLANE)] = flux[part] * share + (w[at(face + part * _PLANE)] if begun else 0.0)


@inlined
def _put(w: np.ndarray, face: int, flux: tuple[float, float, float, float]) -> None:
    w[at(face)] = flux[0]
    w[at(face + _PLANE)] = flux[1]
    w[at(face + 2 * _PLANE)] = flux[2]
    w[at(face + 3 * _PLANE)] = flux[3]


@kernel
def _fluxes(w: np.ndarray, n: int) -> None:
    """The fluxes through the western and southern face of every cell, in flat sweeps across the padding."""
    pitch = n + 2
    for k in range(pitch * pitch):
        w[at(_WAVE + k)] = _wave(w[at(_LEVEL + k)], w[at(_U + k)], w[at(_V + k)], w[at(_BED + k)])
    for k in range(pitch, pitch * (n + 1)):
        _put(w, _FLUX_X + k, _flux(_cell(w, k - 1, _U, _V), _cell(w, k, _U, _V)))
    for k in range(pitch, pitch * pitch):
        _put(w, _FLUX_Y + k, _flux(_cell(w, k - pitch, _V, _U), _cell(w, k, _V, _U)))


@inlined
def _net(w: np.ndarray, fluxes: int, k: int, beyond: int) -> tuple[float, float, float]:
    """What leaves a cell along one axis: volume, normal momentum and sideways momentum."""
    near, far = fluxes + k, fluxes + k + beyond
    return (
        w[at(far)] - w[at(near)],
        w[at(far + _PLANE)] - w[at(near + 2 * _PLANE)],
        w[at(far + 3 * _PLANE)] - w[at(near + 3 * _PLANE)],
    )


@inlined
def _capped(velocity: float) -> float:
    return _larger(velocity if velocity < VELOCITY_MAX else VELOCITY_MAX, -VELOCITY_MAX)


@kernel
def _update(w: np.ndarray, n: int, dt: float, width: float, stress: float) -> None:
    pitch, ratio = n + 2, dt / width
    for k in range(pitch + 1, pitch * (n + 1) - 1):
        level, u, v, bed, _ = _cell(w, k, _U, _V)
        x, y = _net(w, _FLUX_X, k, 1), _net(w, _FLUX_Y, k, pitch)
        depth = _larger(level - bed, 0.0)
        after = _larger(depth - ratio * (x[0] + y[0]) + dt * MM_PER_HOUR * w[at(_RAIN + k)], 0.0)
        inverse = 1.0 / (_larger(after, STILL_M) + dt * FRICTION * (abs(u) + abs(v)))
        inverse = inverse if after > STILL_M else 0.0
        w[at(_LEVEL + k)] = bed + after
        blown = dt * stress * (depth if depth < 1.0 else 1.0)  # the full stress would fling thin films about
        w[at(_U + k)] = _capped((depth * u - ratio * (x[1] + y[2]) + blown) * inverse)
        w[at(_V + k)] = _capped((depth * v - ratio * (x[2] + y[1])) * inverse)


@kernel
def _pour(w: np.ndarray, n: int, x: float, y: float, width: float, breach: tuple[float, ...]) -> None:
    """Spread the breach's discharge over its square, by each cell's exact overlap with it."""
    left, bottom, side, discharge = breach
    if x >= left + side or y >= bottom + side or x + n * width <= left or y + n * width <= bottom:
        return
    rate = discharge / (side * width) ** 2 / MM_PER_HOUR
    for j in range(n):
        high = max(min(y + (j + 1) * width, bottom + side) - max(y + j * width, bottom), 0.0)
        for i in range(n):
            wide = max(min(x + (i + 1) * width, left + side) - max(x + i * width, left), 0.0)
            w[_RAIN + (j + 1) * (n + 2) + i + 1] += rate * wide * high


@inlined
def _bits(value: float) -> int:
    """Non-negative floats order as their bits do, and a maximum of integers vectorises without fast-math."""
    return np.float64(value).view(np.int64)  # type: ignore[return-value]


@kernel
def _measure_row(state: State, row: int, full: int, n: int, out: np.ndarray) -> None:
    level, u, v, bed = state
    fastest, deepest, shallowest = 0, 0, np.iinfo(np.int64).max
    first, others = row * n * n, full * row * n * n
    for k in range(n * n):
        east, north = u[at(others + k)], v[at(others + k)]
        depth = _bits(_larger(level[at(first + k)] - bed[at(others + k)], 0.0))
        fastest = max(fastest, _bits(east * east + north * north))
        deepest, shallowest = max(deepest, depth), min(shallowest, depth)
    out[row, SPEED_SQUARED] = np.int64(fastest).view(np.float64)
    out[row, DEEPEST] = np.int64(deepest).view(np.float64)
    out[row, SHALLOWEST] = np.int64(shallowest).view(np.float64)


@kernel
def measure(state: State, full: int, n: int, rows: np.ndarray, out: np.ndarray) -> None:
    """Record each row's greatest squared speed, and its greatest and least depth."""
    for row in rows:
        _measure_row(state, row, full, n, out)


@kernel
def grow_older(age: np.ndarray, after: np.ndarray, n: int, rows: np.ndarray) -> None:
    for row in rows:
        for k in range(row * n * n, (row + 1) * n * n):
            after[at(k)] = age[at(k)] + 1.0


@kernel
def advance(
    state: State,
    after: State,
    inflow: np.ndarray,
    full: int,
    n: int,
    patches: tuple[np.ndarray, np.ndarray, np.ndarray, np.ndarray],
    halo: tuple[np.ndarray, np.ndarray, np.ndarray],
    forcing: tuple[float, float, tuple[float, ...]],
    measured: np.ndarray,
    w: np.ndarray,
) -> None:
    """Write one step of each patch into `after`, and measure the result while it is in the cache.

    With `full` 0 only the level is stored: every patch reads row 0 of the other fields, and writes none of them.
    """
    rows, corner, side_m, stress = patches
    first_face, faces, strips = halo
    dt, tide, breach = forcing
    nearby = np.empty(4 * n)
    for patch, row in enumerate(rows):
        _load(w, _LEVEL, state[0], row, n)
        _load(w, _U, state[1], full * row, n)
        _load(w, _V, state[2], full * row, n)
        _load(w, _BED, state[3], full * row, n)
        _load(w, _RAIN, inflow, full * row, n)
        _pour(w, n, corner[patch, 0], corner[patch, 1], side_m[patch] / n, breach)
        covered = 0
        for fine_pass in (False, True):
            for face in range(first_face[patch], first_face[patch + 1]):
                side, source, finer = faces[face, SIDE], faces[face, SOURCE], faces[face, FINER]
                covered |= 1 << side
                if (finer > 0) != fine_pass:
                    continue
                if source >= 0:
                    _read_edge(state, source, full, side ^ 1, n, nearby, 0)
                strip, start = (nearby, 0) if source >= 0 else (strips, (-1 - source) * 4 * n)
                if fine_pass:
                    _add_fine_fluxes(w, side, n, strip, start, finer, faces[face, OFFSET])
                else:
                    _fill_ghosts(w, side, n, strip, start, -finer, faces[face, OFFSET])
            if not fine_pass:
                for side in range(4):
                    if not covered >> side & 1:
                        _fill_border(w, side, n, tide)
                _fluxes(w, n)
        _update(w, n, dt, side_m[patch] / n, stress[patch])
        _store(w, _LEVEL, after[0], row, n)
        if full:
            _store(w, _U, after[1], row, n)
            _store(w, _V, after[2], row, n)
        _measure_row(after, row, full, n, measured)
