"""The types of array that a client takes: those that have no labels, and those whose labels it reads."""

from __future__ import annotations

from typing import Any

import numpy as np

from livesteer.model.errors import BadRequest

# By the modules that define them.
_UNLABELLED = ("builtins.", "numpy.", "jax.", "jaxlib.", "cupy.", "torch.", "dask.array.", "polars.series.")
_READ = ("xarray.", "pandas.", "pint.", "unyt.", "astropy.units.", "astropy.table.column.")


def is_netcdf(value: Any) -> bool:
    """A Variable of the netCDF4 library."""
    return hasattr(type(value), "get_dims") and hasattr(type(value), "ncattrs")


def check_known(name: str, value: Any) -> None:
    """Any other array may have coordinates, a unit or a mask, which NumPy would drop."""
    kind = type(value)
    converts = hasattr(kind, "__array__") or hasattr(kind, "__array_interface__")
    if (converts or (hasattr(kind, "__getitem__") and hasattr(value, "shape"))) and not _is_known(value):
        raise BadRequest(
            f"{name} is a {kind.__module__.partition('.')[0]}.{kind.__name__}, whose coordinates, unit and gaps "
            "would be lost; open or convert it with xarray, or if it has none, pass a NumPy array, lowest y first"
        )
    in_pint, in_dask = getattr(value, "magnitude", None), getattr(value, "_meta", None)
    if in_pint is None and in_dask is None:
        return  # NumPy imports `ma` when it is first used, which takes longer than an ack.
    if np.ma.is_masked(in_pint) or np.ma.isMaskedArray(in_dask):
        raise BadRequest(f"{name} holds a masked array; fill it first, with .filled(...)")


def _is_known(value: Any) -> bool:
    module = f"{type(value).__module__}."
    if module.startswith("torch."):
        return not (module.startswith("torch.masked.") or any(getattr(value, "names", ())))
    adds_nothing = isinstance(value, np.ndarray) and not getattr(value, "__dict__", None)
    return module.startswith(_UNLABELLED + _READ) or adds_nothing or is_netcdf(value)
