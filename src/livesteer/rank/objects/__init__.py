"""The meshes, point sets and parameters that a simulation declares, and the checks of what it says about them."""
