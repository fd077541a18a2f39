"""Load, checks and benchmarks for Livesteer. `python -m bench --help` lists them."""
