"""BMI models for the tests. `Zoo` has every type of grid, and variables that can't be shown."""

import pickle
from types import SimpleNamespace

import numpy as np

X, Y = np.array([0.0, 1, 3, 7]), np.array([0.0, 2, 3])
NODES = np.array([(0.0, 0), (2, 0), (2, 2), (0, 2), (4, 1), (1, 3)])
GRIDS = ["scalar", "uniform_rectilinear", "rectilinear", "unstructured", "unstructured", "uniform_rectilinear"]
GRIDS += ["uniform_rectilinear", "spectral", "structured_quadrilateral", "points"]
SHAPES = {1: (3, 4), 2: (3, 4), 5: (2, 3, 4), 6: (4,), 8: (3, 4)}
FACES = {3: [[0, 1, 2, 3], [1, 4, 2]], 4: [[0, 1, 2, 5, 3]]}
VARIABLES = {  # grid, location and values
    "rain": (0, "node", np.float32([2])),
    "gates": (0, "none", np.int32([1, 2])),
    "total": (0, "none", np.array([np.nan])),
    "soil~top__depth": (1, "node", np.arange(12.0)),
    "cover": (1, "face", np.arange(6, dtype=np.int32)),
    "ignored": (1, "node", np.zeros(12)),
    "stretched": (2, "face", np.arange(6.0)),
    "graded": (2, "node", np.arange(12.0)),
    "head": (3, "node", NODES[:, 0]),
    "stage": (3, "face", np.array([1.0, 10])),
    "flux": (3, "edge", np.array([5.0, 6])),
    "pentagon": (4, "face", np.array([8.0])),
    "salt": (5, "node", np.arange(24.0)),
    "reach": (6, "node", np.arange(4.0)),
    "bent": (8, "face", np.arange(6.0)),
    "label": (0, "none", np.array(["dry"])),
    "short": (1, "node", np.zeros(5)),
    "modes": (7, "node", np.zeros(3)),
    "nowhere": (9, "node", np.zeros(6)),
}


class Zoo:
    """Each update adds `rain` to `total`. It fills some buffers, and for others returns an array of its own."""

    def initialize(self, config):
        self.config, self.time = config, 0
        self.values = {name: it[2].copy() for name, it in VARIABLES.items()}

    def update(self):
        self.time += 1
        self.values["total"] = np.nan_to_num(self.values["total"]) + self.values["rain"]

    def finalize(self):
        with open(self.config, "wb") as file:
            pickle.dump(self.values | {"time": self.time}, file)

    def get_value(self, name, dest):
        dest[:] = self.values[name]

    def set_value(self, name, src):
        if name == "rain" and src < 0:
            raise ValueError("rain falls down")
        if name != "ignored":
            self.values[name][:] = src

    def get_grid_x(self, grid, x):
        if grid == 9:
            raise NotImplementedError
        return X if grid == 2 else (X + Y[:, None]).ravel() if grid == 8 else NODES[:, 0]


for _name, _function in {
    "input_var_names": lambda _: ("rain", "gates", "soil~top__depth", "stage", "flux", "ignored"),
    "output_var_names": lambda _: tuple(VARIABLES)[2:],
    "current_time": lambda it: it.time,
    "end_time": lambda _: 1e9,
    "time_units": lambda _: "h",
    "var_units": lambda _, name: "mm",
    "var_grid": lambda _, name: VARIABLES[name][0],
    "var_location": lambda _, name: VARIABLES[name][1],
    "var_type": lambda it, name: str(it.values[name].dtype),
    "var_nbytes": lambda it, name: it.values[name].nbytes,
    "grid_type": lambda _, grid: GRIDS[grid],
    "grid_rank": lambda _, grid: len(SHAPES.get(grid, "xy")),
    "grid_shape": lambda _, grid, shape: np.array(SHAPES[grid]),
    "grid_spacing": lambda _, grid, spacing: np.array([5.0, 2, 10][-len(spacing) :]),
    "grid_origin": lambda _, grid, origin: np.array([0.0, 50, 100][-len(origin) :]),
    "grid_y": lambda _, grid, y: Y if grid == 2 else Y.repeat(4) if grid == 8 else NODES[:, 1],
    "grid_size": lambda _, grid: len(NODES),
    "grid_node_count": lambda _, grid: len(NODES),
    "grid_edge_count": lambda _, grid: 2,
    "grid_edge_nodes": lambda _, grid, nodes: np.array([0, 1, 1, 2]),
    "grid_face_count": lambda _, grid: len(FACES[grid]),
    "grid_nodes_per_face": lambda _, grid, counts: np.array(list(map(len, FACES[grid]))),
    "grid_face_nodes": lambda _, grid, nodes: np.copyto(nodes, np.concatenate(FACES[grid])),
}.items():
    setattr(Zoo, f"get_{_name}", _function)


class Sunny(Zoo):
    """It has a second input that can follow a series, and that is sent after `rain`."""

    def initialize(self, config):
        super().initialize(config)
        self.values["sun"] = np.zeros(1)

    def get_input_var_names(self):
        return "rain", "sun"

    def get_output_var_names(self):
        return ()

    def get_var_location(self, name):
        return "none"


class Summing(Zoo):
    """Its `total` is that of `stage`."""

    def get_value(self, name, dest):
        dest[:] = self.values["stage"].sum() if name == "total" else self.values[name]


def recorded_overland_flow():
    """Landlab's own class, which also lists a field on links, and saves its fields after each boundary."""
    from landlab.bmi.components import OverlandFlowBMI

    class Recorded(OverlandFlowBMI):
        def get_output_var_names(self):
            return (*super().get_output_var_names(), "surface_water__discharge")

        def update(self):
            fields = {name: self.get_value_ptr(name) for name in self.get_output_var_names()}
            np.savez(f"own{self.get_current_time():.0f}", **fields, links=self._base.grid.xy_of_link)
            super().update()

    return Recorded()


DEPTHS = np.arange(1.0, 13)


def raster(values=DEPTHS, **habits):
    """Three rows of four nodes, 10 apart, from (500, 200)."""
    functions = {
        "output_var_names": lambda: ["depth"],
        "var_type": lambda _: values.dtype.name,
        "var_itemsize": lambda _: values.itemsize,
        "var_nbytes": lambda _: values.nbytes,
        "var_grid": lambda _: 0,
        "value": lambda _, buffer: np.copyto(buffer.view(np.uint8), values.view(np.uint8)),  # as C would
        "grid_type": lambda _: "uniform_rectilinear",
        "grid_rank": lambda _: 2,
        "grid_shape": lambda *_: np.array([3, 4]),
        "grid_spacing": lambda *_: np.array([10, 10]),
        "grid_origin": lambda *_: np.array([200, 500]),
    }
    return SimpleNamespace(**{f"get_{name}": it for name, it in (functions | habits).items()})


class Growing(Zoo):
    """Its `total` has a second value while it rains hard."""

    def update(self):
        self.time += 1
        self.values["total"] = np.ones(2 if self.values["rain"] > 5 else 1)
