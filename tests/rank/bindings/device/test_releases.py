import pytest

import livesteer
from livesteer.rank.bindings.device import libraries


def test_an_old_jax_is_refused_by_name(monkeypatch):
    monkeypatch.setenv("JAX_ENABLE_X64", "1")  # as the other tests need it, if this one is the first to import JAX
    import jax

    monkeypatch.setattr(jax, "__version__", "0.7.2")
    monkeypatch.setattr(libraries, "_loaded", lambda kind: kind())
    with livesteer.attach() as steering:
        water = steering.mesh(
            "water", domain=(0, 0, 4, 4), cells=(4, 4), fields={"u": livesteer.Field(dtype="float32")}
        )
        water.set_layout(0, (0, 0), (4, 4))
        water["u"] = lambda: jax.numpy.ones((4, 4), "float32"), print
        with pytest.raises(livesteer.UsageError, match=r"jax 0\.7\.2, and Livesteer needs jax 0\.8 or later"):
            water.array("u")
