"""Linear shallow water on a stretched C-grid with land, a 1-D channel, and mixed, clockwise cells in degrees."""

import pickle
import sys
import time
from pathlib import Path

import as_device  # noqa: F401
import numpy as np

import livesteer
from livesteer import Field

X, Y = 100 * np.linspace(0, 1, 13) ** 1.7 + 5e5, 60 * np.linspace(0, 1, 9) ** 1.3 - 20
WET = np.hypot(*(np.indices((8, 12)).T - (4, 6)).T) > 1.5
LON, LAT = np.meshgrid(np.linspace(170, 190, 21), np.linspace(-50, -30, 21))
SQUARES = [j * 21 + i + np.array([0, 21, 22, 1]) for j, i in np.ndindex(20, 20) if (i // 3 + j // 4) % 4]
CELLS = np.array([it[part] for it in SQUARES for part in ([[0, 1, 2, 3]], [[0, 1, 2, 2], [0, 2, 3, 3]])[it[0] % 2]])

if __name__ == "__main__":
    from mpi4py import MPI

    comm, out, wrap = MPI.COMM_WORLD, Path(sys.argv[2]), np.array
    if sys.argv[1] == "jax":
        import jax

        jax.config.update("jax_enable_x64", True)
        wrap = jax.numpy.array
    out.mkdir(exist_ok=True)
    done, kept, saved = pickle.loads(Path("checkpoint").read_bytes()) if out.name == "resumed" else (0, {}, None)
    steering = livesteer.attach(comm, resume=saved, replay=sys.argv[3] if out.name == "replayed" else None)
    random, local = np.random.default_rng(0), {}
    for effect in ("save", "end"):
        steering.parameters(effect).command(lambda target: None, name="now", effects=(effect,))
    shapes = {"h": (8, 12), "u": (8, 13), "v": (9, 12), "z": (9, 13), "a": 12, "q": 13}
    whole = {name: random.normal(size=it) for name, it in shapes.items()} | {"wet": WET} | kept
    fields = {
        name: Field(association=it, writable=True)
        for name, it in zip("uvz", ("face_x", "face_y", "vertex"), strict=True)
    }
    fields |= {"h": Field("m", valid="wet", writable=True), "wet": Field(dtype="bool", writable=True)}
    sea = steering.mesh("sea", coordset=(X, Y), fields=fields, ghosts=(1, 0), unit="m", crs="EPSG:32630")
    reach = steering.mesh(
        "reach", coordset=[X], fields={"a": Field("m2", writable=True), "q": fields["u"]}, ghosts=1, unit="m"
    )
    first, end = 12 * comm.rank // comm.size, 12 * (comm.rank + 1) // comm.size
    sea.set_layout(0, (first, 0), (end, 8))
    reach.set_layout(0, (first,), (end,))
    for name in whole:
        get, put = lambda name=name: local[name], lambda new, name=name: local.update({name: new})
        (sea if name in fields else reach)[name] = get if wrap is np.array else (get, put)
    coast = steering.unstructured(
        "coast", domain=(170, -50, 190, -30), fields={"n": Field(writable=True)}, crs="EPSG:4326"
    )
    numbers = np.arange(len(CELLS), dtype=float)[comm.rank :: comm.size]
    coast.set_topology(np.column_stack([LON.ravel(), LAT.ravel()]), CELLS[comm.rank :: comm.size], ghost=False)
    coast["n"] = lambda: numbers

    effects = ()
    for step in range(done + 1, 10**6):
        h, u, v = whole["h"], whole["u"], whole["v"]
        u[:, 1:-1] -= 0.2 * np.diff(h) / (X[2:] - X[:-2])
        v[1:-1] -= 0.2 * np.diff(h, axis=0) / (Y[2:] - Y[:-2])[:, None]
        h -= 0.1 * WET * (np.diff(u) / np.diff(X) + np.diff(v, axis=0) / np.diff(Y)[:, None])
        whole["a"] -= 0.1 * np.diff(whole["q"]) / np.diff(X)
        mine = {name: np.s_[..., first : end + it.shape[-1] - 12] for name, it in whole.items()}
        for name, it in whole.items():
            local[name] = wrap(np.pad(it[mine[name]], [(0, 0), (1, 1)][-it.ndim :], constant_values=99))
        effects = steering.apply(step, step, last=(last := "end" in effects))
        steering.publish(step, step)
        for name, it in whole.items():
            for theirs, values in comm.allgather((mine[name], own := np.asarray(local[name])[..., 1:-1])):
                it[theirs] = values
            assert (it[mine[name]] == own).all(), "the copies of a face differ"
        if "save" in effects and (saved := steering.checkpoint()) and comm.rank == 0:
            Path("checkpoint").write_bytes(pickle.dumps((step, whole, saved)))
        if comm.rank == 0:
            (out / "draft").write_bytes(pickle.dumps(whole))
            (out / "draft").rename(out / str(step))
        if last:
            break
        time.sleep(0.03)
    steering.close()
