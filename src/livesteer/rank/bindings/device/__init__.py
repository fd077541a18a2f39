"""Fields in the arrays of CuPy, PyTorch, JAX and others. None of those is imported unless the solver uses it."""
