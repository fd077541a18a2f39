"""A BMI model with one of each kind of grid, written from the specification. Each value is x + 100 y + 10,000 z."""

import pickle
from pathlib import Path

import numpy as np

MESH_X, MESH_Y = np.meshgrid([0, 1, 3.0, 4], [0, 2, 5.0])
GRIDS = [
    {"type": "uniform_rectilinear", "shape": [3, 4], "spacing": [2, 5], "origin": [10, 30]},
    {"type": "uniform_rectilinear", "shape": [3, 4], "spacing": [-2, 5], "origin": [10, 30]},
    {"type": "uniform_rectilinear", "shape": [2, 3, 4], "spacing": [1, 2, 5], "origin": [7, 10, 30]},
    {"type": "uniform_rectilinear", "shape": [5], "spacing": [2], "origin": [3]},
    {"type": "rectilinear", "shape": [3, 4], "x": [0, 1, 3, 9], "y": [0, 2, 7]},
    {"type": "rectilinear", "shape": [3, 4], "x": [0, 1, 3, 9], "y": [7, 2, 0]},
    {"type": "rectilinear", "shape": [2, 3, 4], "x": [0, 1, 3, 9], "y": [0, 2, 7], "z": [0, -4]},
    {"type": "structured_quadrilateral", "shape": [3, 4], "x": (MESH_X + MESH_Y / 9).ravel(), "y": MESH_Y.ravel()},
    {
        "type": "unstructured",
        "x": [0, 2, 2, 0, 3],
        "y": [0, 0, 2, 2, 1],
        "face_nodes": [0, 1, 2, 3, 1, 4, 2],
        "nodes_per_face": [4, 3],
    },
    {"type": "points", "x": [1, 5, 2], "y": [3, 3, 8]},
    {"type": "uniform_rectilinear", "shape": [1, 4], "spacing": [2, 5], "origin": [10, 30]},
]


def nodes_of(grid):
    axes = [np.array(grid[it], float) for it in "xyz" if it in grid]
    if "origin" in grid:
        axes = [
            at + np.arange(n) * by for n, by, at in zip(*map(grid.get, ("shape", "spacing", "origin")), strict=True)
        ][::-1]
    if "rectilinear" in grid["type"]:
        axes = [it.ravel() for it in np.meshgrid(*axes[::-1], indexing="ij")[::-1]]
    return np.array(axes, float).T


def code_of(nodes):
    return nodes @ [1, 100, 1e4][: nodes.shape[-1]]


class Every:
    def initialize(self, path):
        self.time, self.values = 0, {f"v{at}": code_of(nodes_of(it)) for at, it in enumerate(GRIDS)}
        Path("own").mkdir(exist_ok=True)

    def update(self):
        Path("draft").write_bytes(pickle.dumps(self.values))
        Path("draft").rename(f"own/{self.time}")
        self.time += 1

    def __getattr__(self, name):
        def fill(into, values):
            into[:] = values
            return into

        def of_grid(grid, into):
            if (key := name.removeprefix("get_grid_")) not in GRIDS[grid]:
                raise NotImplementedError(name)
            return fill(into, GRIDS[grid][key])

        def lacking(*_):
            raise NotImplementedError(name)

        return {
            "finalize": lambda: None,
            "get_component_name": lambda: "every",
            "get_input_var_names": lambda: tuple(self.values),
            "get_output_var_names": lambda: tuple(self.values),
            "get_current_time": lambda: float(self.time),
            "get_start_time": lambda: 0.0,
            "get_end_time": lambda: 1e9,
            "get_time_step": lambda: 1.0,
            "get_time_units": lambda: "d",
            "get_var_grid": lambda it: int(it[1:]),
            "get_var_type": lambda it: "float64",
            "get_var_units": lambda it: "-",
            "get_var_itemsize": lambda it: 8,
            "get_var_nbytes": lambda it: self.values[it].nbytes,
            "get_var_location": lambda it: "node",
            "get_value": lambda it, into: fill(into, self.values[it]),
            "set_value": lambda it, values: fill(self.values[it], values),
            "get_grid_type": lambda it: GRIDS[it]["type"],
            "get_grid_rank": lambda it: nodes_of(GRIDS[it]).shape[1],
            "get_grid_size": lambda it: len(nodes_of(GRIDS[it])),
            "get_grid_node_count": lambda it: len(nodes_of(GRIDS[it])),
            "get_grid_face_count": lambda it: len(GRIDS[it].get("nodes_per_face") or lacking()),
        }.get(name, of_grid if name.startswith("get_grid_") and "count" not in name else lacking)
