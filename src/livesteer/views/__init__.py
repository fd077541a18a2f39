"""The built-in views."""

from __future__ import annotations

import inspect
from functools import cache

from livesteer.model.errors import UsageError
from livesteer.model.kinds import TRAITS, Kind
from livesteer.model.params import typed
from livesteer.model.spec import ViewSpec
from livesteer.model.view import load_view


def builtin_views(kind: Kind) -> dict[str, ViewSpec]:
    return {name: describe(f"{__name__}.{path}") for name, path in TRAITS[kind].views.items()}


@cache
def describe(path: str) -> ViewSpec:
    """The declaration of the View subclass at an import path."""
    try:
        view = load_view(path)
    except (ImportError, AttributeError, TypeError, ValueError) as error:
        raise UsageError(f"cannot load the view {path!r}: {error}; name it as 'package.module:Class'") from error
    params = {name: typed(param) for name, param in view.params.items()}
    return ViewSpec(path, params, inspect.cleandoc(view.__doc__ or ""))
