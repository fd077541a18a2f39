# Bug 835: a model that was loaded as a plugin ended at `livesteer_attach`

State: fixed

Found by a model, testing release cdf9a99a, with a C++ library that `dlopen` opened with its default, `RTLD_LOCAL`.

**Cause.** Extension modules expect Python's functions to be global, and the plugin's libpython was private to it.

**Fix.** The first Python that runs opens libpython again with `RTLD_GLOBAL`. It uses the importer, since ctypes may be an extension itself.

**Test.** `tests/embed/test_plugins.py`, which failed before.

**Cost.** One read of `/proc/self/maps`.

**Not covered.** A Python that has no shared library is linked into the plugin, which must then be opened with `RTLD_GLOBAL`.
