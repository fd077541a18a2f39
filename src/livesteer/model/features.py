"""GeoJSON whose features are kept apart, such as districts. It travels as text, which a gateway reads only once."""

from __future__ import annotations

from typing import Any

import msgspec

from livesteer.model.coordinates import brief
from livesteer.model.errors import BadRequest
from livesteer.model.geojson import naming

FEATURES_MAX = 2000
TEXT_BYTES_MAX = 3 << 20


def to_text(layer: Any, by: Any) -> str:
    """Of a FeatureCollection, or anything whose `__geo_interface__` is one, with only the property `by`."""
    system, layer = (
        getattr(layer, "crs", None),
        getattr(layer, "__geo_interface__", layer),
    )  # GeoPandas keeps them apart
    features = [
        {"type": "Feature", "geometry": geometry} | ({"properties": {str(by): name}} if by else {"id": name})
        for name, geometry in _named(layer, by)
    ]
    named = {"crs": layer["crs"]} if layer.get("crs") else naming(str(system or ""))
    return encoded({"type": "FeatureCollection", "features": features} | named)


def encoded(layer: Any) -> str:
    """GeoJSON as text, if it isn't that already. Raises BadRequest."""
    try:
        text = layer if isinstance(layer, str) else msgspec.json.encode(layer, enc_hook=lambda it: it.tolist()).decode()
    except (AttributeError, TypeError, ValueError, RecursionError) as error:
        raise BadRequest(f"the features are not GeoJSON: {error}") from None
    if len(text) > TEXT_BYTES_MAX:
        raise BadRequest(f"the features take over {TEXT_BYTES_MAX >> 20} MiB as GeoJSON; simplify their outlines")
    return text


def read(text: str, by: str | None) -> list[tuple[str, Any]]:
    """Each feature's name, and its region: unchecked GeoJSON, or None if it has no geometry. Raises BadRequest."""
    try:
        layer = msgspec.json.decode(text)
    except (msgspec.DecodeError, RecursionError) as error:
        raise BadRequest(f"the features are not GeoJSON: {error}") from None
    found = _named(layer, by)
    named = {"crs": layer["crs"]} if layer.get("crs") else {}
    return [(name, geometry and {"type": "Feature", "geometry": geometry} | named) for name, geometry in found]


def _named(layer: Any, by: Any) -> list[tuple[str, Any]]:
    features = layer.get("features") if isinstance(layer, dict) else None
    if not (isinstance(features, list | tuple) and all(isinstance(it, dict) and "geometry" in it for it in features)):
        raise BadRequest(f"the features must be a GeoJSON FeatureCollection, not {brief(layer)}")
    if not 0 < len(features) <= FEATURES_MAX:
        raise BadRequest(f"there are {len(features)} features, and there must be 1 to {FEATURES_MAX}")
    found = []
    for number, feature in enumerate(features):
        properties = feature["properties"] if isinstance(feature.get("properties"), dict) else {}
        if by and str(by) not in properties:
            raise BadRequest(f"feature {number} has no property {brief(by)}; it has {brief(list(properties))}")
        name, geometry = properties[str(by)] if by else feature.get("id", number), feature["geometry"]
        is_empty = isinstance(geometry, dict) and geometry.get("coordinates", geometry.get("geometries")) in ([], ())
        found.append(("" if name is None else str(name), None if is_empty else geometry))
    return found
