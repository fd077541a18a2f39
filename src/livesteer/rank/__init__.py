"""The library inside a simulation's ranks. In the timestep loop it waits only for other ranks.

`steering.py` is what a simulation calls. Each folder builds on those after it: `boundary`, then `commands`, `orders`
and `publishing`, then `log` and `objects`, then `bindings` and `collectives`.
"""
