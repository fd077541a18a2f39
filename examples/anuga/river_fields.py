"""Derived fields of river.py. Agents import this module, so it stays clear of ANUGA."""

import numpy as np

WET_M = 1e-3


def speed(stage, elevation, xmomentum, ymomentum):
    depth = stage - elevation
    return np.where(depth > WET_M, np.hypot(xmomentum, ymomentum) / depth, 0.0)


def volume(stage, elevation, area):
    return (stage - elevation) * area
