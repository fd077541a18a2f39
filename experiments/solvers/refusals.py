"""Prints what becomes of bad meshes, declarations and bindings."""

import jax.numpy as jnp
import numpy as np
import torch

import livesteer
from livesteer import Field

steering = livesteer.attach()
XY, HALVES, X = np.array([(0, 0), (1, 0), (1, 1), (0, 1.0)]), [(0, 1, 2), (0, 2, 3)], [0, 1, 3.0]


def cells(xy=XY, corners=HALVES, domain=(0, 0, 1, 1), field="", crs=None, **more):
    mesh = steering.unstructured("it", domain=domain, fields={"f": field, "g": ""}, crs=crs)
    mesh.set_topology(xy, corners, **more)


def grid(field="", values=None, hi=(2, 2), **more):
    mesh = steering.mesh("it", fields={"f": field}, **{"coordset": (X, X)} | more)
    mesh.set_layout(0, (0, 0), hi)
    if values is not None:
        mesh["f"] = lambda: values
        mesh.array("f")


for case in """
cells(XY[:3], [(0, 1, 1)])
cells([*XY, (0.9, 0.1)], [(0, 1, 2), (0, 2, 4)])
cells(corners=[(0, 1, 2, 0)])
cells(corners=[(0, 0, 1, 2)])
cells(corners=[(0, 1, 2, -1)])
cells(corners=np.ma.array([(0, 1, 2, 3)], mask=[(0, 0, 0, 1)]))
cells(np.ma.masked_equal(XY, 1))
cells(corners=[(0, 1, 3, 2)])
cells(corners=np.transpose(HALVES))
cells(ghost=[0, 7])
cells(ghost=[1])
cells(ghost=["a", "b"])
cells(origin=0.5)
cells([(179, 0), (-179, 0), (179, 1)], [(0, 1, 2)], (-180, -90, 180, 90), crs="EPSG:4326")
cells([(0, 0), (1, 0), (0, 95)], [(0, 1, 2)], (0, 0, 1, 99), crs="EPSG:4326")
cells(field=Field(association="face_x"))
cells(field=Field(association="node"))
cells(field=Field(valid="g"))
cells(field=Field(dtype="complex128"))
cells(domain=(0, 1))
cells(domain=(0, 0, 0, 1, 1, 1))
grid(coordset=(X[::-1], X))
grid(coordset=([0, 1, 1], X))
grid(coordset=([0, 1, np.nan], X))
grid(coordset=np.meshgrid(X, X))
grid(coordset=X)
grid(coordset={"x": X, "z": X})
grid(coordset=(np.ma.masked_equal(X, 1), X))
grid(centres={"x": [0.5, 0.9]})
grid(centres={"x": [0.5]})
grid(centres={"z": [0.5, 2]})
grid(centres={"x": [0.4, 2]}, levels=2)
grid(domain=(0, 0, 9, 9))
grid(ghosts=(1, 1, 1))
grid(ghosts=(-1, 1))
grid(levels=2, ratio=(2, 1))
grid(levels=2, ratio=[(1, 1)])
grid(hi=(3, 3))
grid(Field(association="face_z"))
grid(Field(association="edge_x"))
grid(Field(valid="f"))
grid(Field(valid="nothing"))
grid(Field(association="face_x"), np.zeros((2, 2)))
grid(Field(association="face_x"), np.zeros((3, 2)))
grid(Field(dtype="float32"), jnp.zeros((2, 2)))
grid("", jnp.zeros((2, 2)))
grid(Field(dtype="float32"), torch.zeros((2, 2), dtype=torch.bfloat16))
grid(Field(dtype="float32"), torch.zeros((2, 2)).to_sparse())
grid(Field(dtype="float32"), torch.zeros((2, 2), device="meta"))
""".strip().splitlines():
    try:
        eval(case, globals(), {"jnp": jnp, "torch": torch, "Field": Field})
        print("ACCEPTED", case)
    except Exception as error:
        print(case, "->", type(error).__name__, error)
    steering.delete("it")
