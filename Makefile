# From a fresh clone, `make demo` and `make test` install what they need. Linux and Python 3.11 or later.
PYTHON ?= python3
VENV ?= .venv
DEMO ?=
TESTS ?=
# A system test starts about ten processes, but spends much of its time waiting for them.
WORKERS ?= $(shell cores=$$(nproc); echo $$((cores < 6 ? 4 : cores < 16 ? cores * 3 / 4 : 12)))

export PATH := $(abspath $(VENV))/bin:$(PATH):$(abspath .tools)/bin
# Modules are compiled when first imported, and cached. Most that pip would compile are never used, and without the
# cache every process of a test would compile its own.
export PIP_COMPILE := 0
unexport PYTHONDONTWRITEBYTECODE

.PHONY: demo test test-quick test-install test-lowest test-torch lint native tools amrex paraview warm bytecode clean

demo: $(VENV)/.base native
	exec $(VENV)/bin/livesteer demo $(DEMO)

test: $(VENV)/.dev tools amrex paraview warm bytecode
	$(VENV)/bin/python -m pytest -n $(WORKERS) --dist worksteal --durations 10 $(TESTS)

# For everyday use: the main path and the named races. It leaves out long seeded batches, browsers and most whole runs.
# It must take under five minutes with 12 workers, so keep its CPU time under about 2,200 s.
QUICK = model wire tree frames views commands budget agent races test_imports.py test_marks.py
QUICK += client/test_interface.py client/test_failover.py front/test_http.py front/test_websocket.py
QUICK += gateway/test_health.py gateway/test_command_backlog.py
test-quick:
	$(MAKE) test TESTS="$(addprefix tests/,$(QUICK))"

lint: $(VENV)/.dev
	$(VENV)/bin/ruff check .
	$(VENV)/bin/ruff format --check .
	$(VENV)/bin/mypy
	$(VENV)/bin/lint-imports --no-logo

# The wheel, and the last commit by its git URL, in a new environment outside the checkout.
test-install: tools
	.ci/check-install $(PYTHON)

# A quick part of the tests, with the lowest release of each dependency that pyproject.toml allows.
test-lowest: tools
	.ci/check-lowest $(PYTHON)

# The tests that need PyTorch, which `make test` leaves out.
test-torch: $(VENV)/.dev native
	.ci/check-torch $(VENV)/bin/python

tools:
	.ci/install-tools

# Only `test` needs these. They do nothing without conda, and never fail. AMReX needs a later CMake than Debian's.
amrex:
	.ci/install-from-conda amrex 'amrex=24.09=nompi*' cmake=3.31

paraview:
	.ci/install-from-conda paraview paraview=5.11

# Installing compiles the kernels. This does it again if their sources have changed.
native: | $(VENV)/bin/pip
	@$(VENV)/bin/python native/build.py

# Compile Saltmarsh's solver once, rather than in every test worker at the same time.
warm: $(VENV)/.dev native
	$(VENV)/bin/saltmarsh --ranks 1 --patches 64 --steps 8 --witness --no-steering

# And likewise the modules that the tests import.
bytecode: $(VENV)/.dev native
	-$(VENV)/bin/python -m pytest --collect-only $(TESTS) > /dev/null

$(VENV)/bin/pip:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and "Livesteer needs Python 3.11 or later: make PYTHON=python3.11")'
	$(PYTHON) -m venv $(VENV)

$(VENV)/.base: pyproject.toml | $(VENV)/bin/pip
	$(VENV)/bin/pip install --quiet --disable-pip-version-check -e .
	touch $@

$(VENV)/.dev: pyproject.toml | $(VENV)/bin/pip
	$(VENV)/bin/pip install --quiet --disable-pip-version-check -e '.[dev]'
	touch $@ $(VENV)/.base

clean:
	rm -rf $(VENV) .tools build dist src/livesteer/*.so
