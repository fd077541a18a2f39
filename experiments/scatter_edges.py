"""Rules for a cell that a scattered array covers only in part, in one dimension: python -m experiments.scatter_edges

Cells are 10 elements wide. An array of 60 elements lies at each of the 10 offsets. Each figure is the worst of those.
"""

import numpy as np

WIDTH, ELEMENTS = 10, 60


def scatter(rule, cells, values, offset):
    cells = cells.copy()
    for cell in range(len(cells)):
        places = np.arange(WIDTH) + cell * WIDTH - offset
        inside = (places >= 0) & (places < len(values))
        under = values[places.clip(0, len(values) - 1)]
        if rule == "blend":
            cells[cell] = np.where(inside, under, cells[cell]).mean()
        elif inside[WIDTH // 2]:
            taken = {"sample": under[WIDTH // 2], "overlap": under[inside].mean(), "zeros": (under * inside).mean()}
            cells[cell] = taken.get(rule, under.mean())
    return cells


def errors(rule, offset):
    empty, half = np.zeros(8), ELEMENTS // 2 + 3
    sources = [scatter(rule, empty, np.eye(ELEMENTS)[at] * WIDTH, offset).sum() for at in range(5, ELEMENTS - 5)]
    flat = scatter(rule, empty, np.ones(ELEMENTS), offset)
    tiles = scatter(rule, scatter(rule, empty, np.ones(half), offset), np.ones(ELEMENTS - half), offset + half)
    left = scatter(rule, flat, np.zeros(ELEMENTS), offset)
    return np.abs(np.subtract(sources, 1)).max(), (1 - flat[flat > 0]).max(), (1 - tiles[1:6]).max(), left.max()


if __name__ == "__main__":
    print("rule: a source's integral, a constant, a seam between tiles, what zeros leave behind")
    for name in "sample", "blend", "zeros", "overlap", "extend":
        print(name, *[f"{it:.0%}" for it in np.max([errors(name, at) for at in range(WIDTH)], 0)])
