"""Other ways to look inside a running simulation, on the same Saltmarsh and with the same kernels as Livesteer."""
