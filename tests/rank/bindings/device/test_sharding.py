"""A write to a JAX array on several devices keeps its sharding. JAX counts its devices once, so this has a process."""

import os
import subprocess
import sys
from itertools import product

import numpy as np

from livesteer import Field
from tests.commands.ranks import Ranks
from tests.support import ROOT


def test_writes_keep_the_sharding():
    env = os.environ | {"XLA_FLAGS": "--xla_force_host_platform_device_count=4", "JAX_PLATFORMS": "cpu"}
    done = subprocess.run([sys.executable, "-m", __name__], env=env, cwd=ROOT, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr[-3000:]


def write_in_every_way(jax, sharding):
    expected = np.arange(64, dtype="f4").reshape(8, 8)
    state = {"u": jax.device_put(expected.copy(), sharding)}
    advance = jax.jit(lambda u: u + 1, in_shardings=sharding, out_shardings=sharding)

    def dig(target, fails: bool = False):
        with target.editing("u") as u:
            u[0, 5:, 3] = -1
        assert not fails

    def declare(steering, rank):
        sea = steering.mesh("sea", domain=(0, 0, 8, 8), cells=(8, 8), fields={"u": Field("m", dtype="float32")})
        sea.set_layout(0, (0, 0), (8, 8))
        sea["u"] = lambda: state["u"], lambda new: state.update(u=new)
        sea.command(dig)
        return sea

    ranks = Ranks(declare)
    for name, arguments, fate, cells, new in [
        ("add", {"field": "u", "value": 2, "region": (3, 2, 6, 5)}, "applied", np.s_[2:5, 3:6], lambda it: it + 2),
        ("set", {"field": "u", "value": 7, "region": (0, 0, 1, 1)}, "applied", np.s_[:1, :1], lambda it: 7),
        ("dig", {"fails": True}, "failed", np.s_[:], lambda it: it),
        ("dig", {}, "applied", np.s_[5:, 3], lambda it: -1),
    ]:
        result = ranks.run(name, **arguments)
        assert result.fate == fate and not result.changed, result
        expected[cells] = new(expected[cells])
        assert state["u"].sharding == sharding
        assert all([(np.asarray(it.data) == expected[it.index]).all() for it in state["u"].addressable_shards])
        state["u"], expected = advance(state["u"]), expected + 1


if __name__ == "__main__":
    import jax
    from jax.sharding import AxisType, NamedSharding, PartitionSpec

    Ranks._each = lambda self, function: [function(0)]  # A mesh is set only in this thread.
    for kind, axes in product([AxisType.Auto, AxisType.Explicit], [("y", "x"), (None, "x"), (("y", "x"),), ()]):
        mesh = jax.make_mesh((2, 2), ("y", "x"), (kind, kind))
        write_in_every_way(jax, sharding := NamedSharding(mesh, PartitionSpec(*axes)))
        with jax.set_mesh(mesh):
            write_in_every_way(jax, sharding)
    write_in_every_way(jax, jax.sharding.SingleDeviceSharding(jax.devices()[2]))
    for offloaded in (sharding, jax.sharding.SingleDeviceSharding(jax.devices()[2])):
        write_in_every_way(jax, offloaded.with_memory_kind("pinned_host"))
