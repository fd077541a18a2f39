"""Fields whose functions fill one buffer are each read rightly, and views of the same cells are not copied."""

from itertools import count

import numpy as np
import pytest

import livesteer
from tests.support import unmet


def water_with(functions):
    steering = livesteer.attach(unsteered=True)
    water = steering.mesh("water", domain=(0, 0, 1, 1), cells=(64, 64), fields=dict.fromkeys(functions, "m/s"))
    for name, function in functions.items():
        water[name] = function
    water.set_layout(0, (0, 0), (64, 64))
    return water


def read_together(water):
    """As a frame does."""
    with (bindings := water._bindings):
        bindings.note_solvers_turn()
        bindings.update_objects()
        return water.arrays()


@pytest.mark.parametrize("form", [lambda it: it, lambda it: [it[0]]])
@pytest.mark.parametrize("still_steps", [0, 10])
def test_fields_that_fill_one_buffer_keep_their_own_values(form, still_steps):
    def download(number):
        host[...] = state[number]
        return form(host)

    state, host = np.zeros((2, 1, 64, 64)), np.empty((1, 64, 64))
    water = water_with({"u": lambda: download(0), "v": lambda: download(1)})
    for value in [0] * still_steps + [1, 2]:
        state[0, 0, 5, 5], state[1, 0, 5, 5] = value, -value
        assert [it[0][5, 5] for it in read_together(water).values()] == [value, -value]
        water["u"] = lambda: download(0)


@pytest.mark.parametrize("was_read", [False, True])
def test_a_rank_that_has_no_patch_for_a_while_finds_them_later(was_read):
    def download(number):
        host[...] = state[number]
        return host

    state, host = np.zeros(2), np.empty((1, 64, 64))
    water = water_with({"u": lambda: download(0), "v": lambda: download(1)})
    if was_read:
        read_together(water)
    water.set_layout([], [], [])
    read_together(water)
    water.set_layout(0, (0, 0), (64, 64))
    state[...] = 1, -1
    assert [it[0, 5, 5] for it in read_together(water).values()] == [1, -1]


def test_views_of_the_same_cells_are_neither_copied_nor_tested_once_they_prove_too_quick_to_fill(monkeypatch):
    cells = np.zeros((1, 64, 64, 2))
    water = water_with({"u": lambda: cells[..., 0], "v": lambda: cells[..., 1], "east": lambda: cells[..., 0]})
    for tick_s in 1.0, 1.0, 1.0, 1e-9:
        monkeypatch.setattr("livesteer.rank.bindings.staging.perf_counter", count(0, tick_s).__next__)
        cells += 1
        assert all([np.shares_memory(it, cells) for it in read_together(water).values()])
    assert not water._bindings.staging.has_work


def test_components_of_one_array_are_not_tested():
    cells = np.zeros((1, 64, 64, 2))
    read_together(water := water_with({"u": lambda: cells[..., 0], "v": lambda: cells[..., 1]}))
    assert not water._bindings.staging.has_work


def test_lists_that_fill_one_buffer_keep_their_own_values_though_the_first_patches_are_equal():
    def download(number):
        host[...] = state[number]
        return list(host)

    state, host = np.zeros((2, 2, 64, 32)), np.empty((2, 64, 32))
    water = water_with({"u": lambda: download(0), "v": lambda: download(1)})
    water.set_layout([0, 0], [(0, 0), (32, 0)], [(32, 64), (64, 64)])
    state[0, 1], state[1, 1] = 1, -1
    assert [it[1][5, 5] for it in read_together(water).values()] == [1, -1]


def test_fields_that_fill_one_buffer_may_be_equal_for_long():
    """As a depth and its greatest value so far are, while the water rises."""

    def download(number):
        host[...] = state[number]
        return host

    state, host = np.zeros(2), np.empty((1, 64, 64))
    water = water_with({"depth": lambda: download(0), "peak": lambda: download(1)})
    for depth in [*range(10), 4]:
        state[...] = depth, max(depth, state[1])
        assert [it[0, 5, 5] for it in read_together(water).values()] == state.tolist()


@unmet("bug 1714: only the first answers are tested for overlap")
def test_fields_may_begin_to_fill_one_buffer_in_mid_run():
    def download(number):
        hosts[number][...] = state[number]
        return hosts[number]

    state, hosts = [1, -1], [np.empty((1, 64, 64)), np.empty((1, 64, 64))]
    water = water_with({"u": lambda: download(0), "v": lambda: download(1)})
    read_together(water)
    hosts[1] = hosts[0]
    assert [it[0, 5, 5] for it in read_together(water).values()] == state
