# Bug 829: releases that were allowed didn't work

State: fixed

Found by a model, testing release cdf9a99a. With aiohttp 3.11.0, every HTTP request with no body got status 500. With JAX 0.7, a write was acked and then failed.

**Cause.** Nothing had ever run at the lowest releases. Six dependencies had no floor at all, and the manual named none for JAX or PyTorch.

**Fix.** Every dependency has a floor, and `make test-lowest`, which CI runs, installs exactly those. It runs about 700 tests and the demo.
It found that h5py 3.8 crashes on a full disk. The floors of mpi4py, psutil, rasterio and xarray are the lowest that it could install and test beside today's other packages.
JAX before 0.8 and PyTorch before 2.6, which lacks `torch.accelerator`, are refused by name when their first array is read.

**Tests.** `.ci/check-lowest`, and `tests/rank/bindings/device/test_releases.py`.

**Cost.** About three minutes of CI, beside the other tests. That step installs mpi4py and aetcd, and doesn't use them.

**Not changed.** With NumPy 1.26, an array that is offered only through DLPack is read-only, so its field needs a setter. The first `publish` says so.
