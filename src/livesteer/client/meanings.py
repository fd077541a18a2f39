"""Refuses numbers that say that they mean something else: in another unit, packed, or with markers for gaps.

Nothing is converted. The attributes are those of the CF conventions, and of rioxarray.
"""

from __future__ import annotations

import math
import re
from collections.abc import Iterator
from typing import Any

import numpy as np

from livesteer.client.array_types import check_known, is_netcdf
from livesteer.model.coordinates import brief
from livesteer.model.errors import BadRequest
from livesteer.model.extras import library

BOUNDS = "livesteer_bounds"  # Under this key a coordinate's attrs may hold some labels, and their cells' edges.
_MARKERS = ("_FillValue", "missing_value", "nodata", "nodatavals")
_FLOAT_FILL = 9.969209968386869e36
_WHOLE_FILLS = {"i2": 1 - 2**15, "i4": 1 - 2**31, "i8": 2 - 2**63, "u2": 2**16 - 1, "u4": 2**32 - 1, "u8": 2**64 - 2}
_PLAIN = (float, int, bool, str)
_UNSAID = ("", "unknown", "None")
_PURE = ("-", "dimensionless", "none", "unitless")  # spellings of 1 that UDUNITS lacks
_SPACED = re.compile(r"\s*(\*\*|[*^])\s*")  # Pint prints spaces around these, which UDUNITS can't parse
_DECODE = "open it with mask_and_scale=True, or use xarray.decode_cf"


def check(name: str, value: Any, *spellings: str) -> None:
    """Every argument that is more than a plain value passes here. `spellings` are as for `check_unit`."""
    if isinstance(value, list | tuple):
        for member in members(value):
            check(name, member, *spellings)
        return
    check_known(name, value)
    check_unit(name, value, *spellings)
    # A float's gaps are NaN, unless they have been filled since.
    gaps = value.coords.get("missing") if has_coords(value) else None
    if gaps is not None and gaps.dtype == bool and value.dtype.kind != "f" and gaps.any():
        raise BadRequest(f"{name} has gaps, as its coordinate `missing` says; fill them and drop that, or cut them off")
    if is_netcdf(value):
        _check_netcdf(name, value)
    elif (attrs := getattr(value, "attrs", None)) is not None:
        check_packing(name, value, attrs)
        _check_gaps(name, np.asarray(value), attrs, getattr(value, "encoding", {}))


def has_coords(value: Any) -> bool:
    """As xarray's objects do. The `coords` of a Shapely geometry or a sparse array are something else."""
    return hasattr(value, "dims") and hasattr(value, "coords")


def bounds_name(coordinate: Any) -> str:
    """The variable that holds the edges of a coordinate's cells, if any."""
    return str(coordinate.attrs.get("bounds") or coordinate.encoding.get("bounds") or "")


def netcdf_attrs(variable: Any) -> dict[str, Any]:
    """Without those that its library has already applied to its numbers."""
    applied = ("scale_factor", "add_offset", "_Unsigned") if variable.scale else ()
    return {name: variable.getncattr(name) for name in variable.ncattrs() if name not in applied}


def members(value: Any) -> Iterator[Any]:
    """Whatever in nested lists is more than a plain value. NumPy would drop its labels or mask."""
    if not isinstance(value, list | tuple):
        yield value
    elif not all(kind in _PLAIN or issubclass(kind, np.generic) for kind in set(map(type, value))):
        for member in value:
            yield from members(member)


def units_of(value: Any) -> list[str]:
    """From a DataArray, or a quantity of Pint, unyt or Astropy. A raster's bands may each have one."""
    holder = getattr(value, "data", None) if hasattr(value, "attrs") else value
    found = [getattr(holder, key, None) for key in ("units", "unit")]
    found += [it for key, it in getattr(value, "attrs", {}).items() if str(key).lower() in ("units", "unit")]
    found = [it for one in found for it in (one if isinstance(one, list | tuple) else [one])]
    texts = ((it.decode(errors="replace") if isinstance(it, bytes) else str(it)).strip() for it in found)
    return [text for text in texts if text not in _UNSAID]


def check_unit(name: str, value: Any, *spellings: str) -> None:
    """`spellings` are all of the unit that the simulation declared. The first is empty if it declared none."""
    for unit in units_of(value):
        if is_in(unit, *spellings):
            continue
        if not spellings[0]:
            raise BadRequest(
                f"{name} is in {brief(unit)}, and the simulation doesn't say which unit it takes; have it declare "
                "one, or check the numbers and give them with no unit"
            )
        raise BadRequest(
            f"{name} is in {brief(unit)}, and must be in {spellings[0]!r}; convert it if need be, "
            f"and set its units to {spellings[0]!r}"
        )


def is_in(unit: str, *spellings: str) -> bool:
    """Whether a stated unit is the declared one. If none is declared, only a pure number is known to fit."""
    if not spellings[0]:
        return unit.lower() in ("1", *_PURE)
    return unit in spellings or any(_same_unit(unit, it) for it in spellings)


def are_convertible(one: str, other: str) -> bool | None:
    """None if either unit is unknown."""
    units = library("cf_units", "xarray")
    try:
        with units.suppress_errors():
            return bool(units.Unit(one).is_convertible(other))
    except ValueError:
        return None


def check_height_unit(name: str, metres: float, unit: str) -> None:
    """Numbers that give no unit are in that of their vertical system, which is so many metres, if they are lengths."""
    units = library("cf_units", "xarray")
    try:
        with units.suppress_errors():
            wanted = units.Unit(unit).convert(1.0, "m")
    except ValueError:
        return
    if not math.isclose(wanted, metres):
        raise BadRequest(
            f"by its coordinate system, {name} is in units of {metres:.9g} m, and must be in {unit!r}; "
            f"convert it if need be, and set its units to {unit!r}"
        )


def _same_unit(one: str, other: str) -> bool:
    units = library("cf_units", "xarray")
    try:
        with units.suppress_errors():
            a, b = (units.Unit("1" if it.lower() in _PURE else _SPACED.sub(r"\1", it)) for it in (one, other))
    except ValueError:
        return one.casefold() == other.casefold()
    return a.is_convertible(b) and all(math.isclose(a.convert(it, b), it, abs_tol=1e-12) for it in (0.0, 1.0))


def _check_netcdf(name: str, variable: Any) -> None:
    """Its library unpacks it and masks its gaps, unless it has been told not to."""
    if not variable.scale:
        check_packing(name, variable, netcdf_attrs(variable))
    if not variable.mask:
        variable.set_auto_mask(True)
        try:
            count = np.ma.count_masked(variable[...])
        finally:
            variable.set_auto_mask(False)
        if count:
            raise BadRequest(f"{name} has {count} gaps, as its file marks them; fill them, or cut them off")


def check_packing(name: str, value: Any, attrs: dict[str, Any]) -> None:
    for key, neutral in (("scale_factor", 1), ("add_offset", 0), ("scales", 1), ("offsets", 0)):
        if np.any(np.asarray(attrs.get(key, neutral)) != neutral):
            raise BadRequest(f"{name} is packed, with a {key} of {brief(attrs[key])}; {_DECODE}")
    if str(attrs.get("_Unsigned")).lower() == "true" and (np.asarray(value) < 0).any():
        raise BadRequest(f"{name} holds unsigned numbers as signed ones; {_DECODE}")


def _check_gaps(name: str, numbers: np.ndarray, attrs: dict[str, Any], encoding: dict[str, Any]) -> None:
    if numbers.dtype.kind not in "iuf" or not numbers.size:
        return
    for key in _MARKERS:
        for marker in _numbers(attrs.get(key)).tolist():
            with np.errstate(all="ignore"):  # a marker may have been written in 32 bits, and the values in 64
                forms = [marker, np.float32(marker)] if numbers.dtype.kind == "f" else [marker]
                if count := int(np.isin(numbers, forms).sum()):
                    raise BadRequest(
                        f"{name} has {count} gaps, marked by its {key} of {marker:.9g}; fill them, or cut them off"
                    )
    if count := _count_default_fills(numbers, attrs, encoding):
        raise BadRequest(
            f"{name} has {count} gaps, marked by NetCDF's default fill value; fill them, or cut them off. "
            "If they are data, pass its .values"
        )
    low, high = _valid_range(attrs, encoding)
    if count := int(((numbers < low) | (numbers > high)).sum()):
        raise BadRequest(
            f"{name} has {count} gaps, since its attributes say that only {low:.9g} to {high:.9g} is valid; "
            "fill them, or cut them off"
        )


def _count_default_fills(numbers: np.ndarray, attrs: dict[str, Any], encoding: dict[str, Any]) -> int:
    """A NetCDF variable with no `_FillValue` marks gaps by its type's default, which xarray leaves in place."""
    stored = np.dtype(encoding.get("dtype", numbers.dtype))
    if stored.kind == "f":
        fill = _FLOAT_FILL
    elif "source" in encoding and not {"_FillValue", "rasterio_dtype"} & {*attrs, *encoding}:
        fill = _WHOLE_FILLS.get(stored.str[1:], math.nan)
    else:
        return 0
    if not {"scale_factor", "add_offset"} & encoding.keys():
        return int((numbers == np.float64(fill)).sum())
    scale, offset = float(encoding.get("scale_factor", 1)), float(encoding.get("add_offset", 0))
    return int((np.abs((numbers.astype(np.float64) - offset) / scale - fill) < max(0.5, abs(fill) * 1e-6)).sum())


def _valid_range(attrs: dict[str, Any], encoding: dict[str, Any]) -> tuple[float, float]:
    """Decoding leaves it in packed numbers."""
    limits = [*_numbers(attrs.get("valid_range")), None, None]
    found = []
    for key, limit, side in (("valid_min", limits[0], -1), ("valid_max", limits[1], 1)):
        given = _numbers(attrs.get(key, limit))
        if not given.size:
            found.append(side * math.inf)
        elif given.dtype.kind == "f":
            found.append(float(given[0]) + side * abs(float(given[0])) * 2.0**-23)
        else:
            found.append((int(given[0]) + side / 2) * encoding.get("scale_factor", 1) + encoding.get("add_offset", 0))
    return min(found), max(found)


def _numbers(attribute: Any) -> np.ndarray:
    """Files hold an attribute as a number, a list or text."""
    found = np.ravel(attribute)
    try:
        found = found if found.dtype.kind in "iuf" else found.astype(np.float64)
    except (TypeError, ValueError):
        return np.empty(0)
    return found[found == found]
