"""The library inside a simulation's ranks. In the timestep loop it waits only for other ranks."""
