"""The library inside a simulation's ranks. In the timestep loop it waits only for other ranks.

`attaching.py` and `steering.py` are what a simulation calls, and `checking` wraps them in the checking mode. Each other
folder builds on those after it: `boundary`, then `commands`, `orders` and `publishing`, then `log` and `objects`, then
`bindings` and `collectives`.
"""
