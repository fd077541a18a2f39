"""Compares the modes that took turns in one stage, from the timeline that its client kept.

    python -m experiments.overlap.compare MODES TIMELINE.npz...

MODES is the run's LIVESTEER_OVERLAP, which drafts.patch reads. Steps are averaged apart by their place between regrids.
"""

from __future__ import annotations

import sys

import numpy as np

from bench.timeline.marks import PHASES

TURN_STEPS, REGRID_STEPS = 12, 4
BEFORE, REDUCTION, AFTER = map(PHASES.index, ("before", "reduction", "after"))


def columns(rows: np.ndarray) -> dict[str, np.ndarray]:
    """In ms, for each step from one release to the next. CPU time is a core's, of the machine that arrives last."""
    released = rows["first_released"]
    at = rows["at"] - np.median(released - released[0], axis=1)[:, None, None]
    each_s = rows["cpu_s"] / rows["cores"][:, :, None]
    last, steps = at[:, 1:, BEFORE].argmax(axis=0), np.arange(1, rows.shape[1])
    seconds = {
        "step": np.diff(released[0]),
        "release to its leaving": at[last, steps - 1, AFTER] - released[0, :-1],
        "last arrival to release": released[0, 1:] - at[:, 1:, BEFORE].max(axis=0),
        "CPU before": each_s[last, steps, BEFORE],
        "CPU in reduction": each_s[last, steps, REDUCTION],
        "CPU after": each_s[last, steps - 1, AFTER],
        "the mean machine's in reduction": each_s[:, 1:, REDUCTION].mean(axis=0),
        "and after": each_s[:, :-1, AFTER].mean(axis=0),
    }
    return {name: 1e3 * it for name, it in seconds.items()}


def main(modes: str, *files: str) -> None:
    names, runs = [*modes.split(","), "bare"], [np.load(it)["arr_0"] for it in files]
    kinds, places = [], []
    for rows in runs:
        step = rows["step"][0]
        kind = np.where(rows["steered"][0], step // TURN_STEPS % (len(names) - 1), len(names) - 1)
        kinds.append(np.where(kind[1:] == kind[:-1], kind[1:], -1))
        places.append(step[1:] % REGRID_STEPS)
    kind, place, tables = np.concatenate(kinds), np.concatenate(places), list(map(columns, runs))
    for number, name in enumerate(names):
        figures = []
        for column in tables[0]:
            values = np.concatenate([it[column] for it in tables])
            groups = [values[(kind == number) & (place == it)] for it in range(REGRID_STEPS)]
            error = 1.96 * np.sqrt(sum(it.var(ddof=1) / len(it) for it in groups)) / REGRID_STEPS
            figures.append(f"{column} {np.mean([it.mean() for it in groups]):.2f} ± {error:.2f}")
        print(f"{name}, {(kind == number).sum()} steps: {'; '.join(figures)}")


if __name__ == "__main__":
    main(*sys.argv[1:])
