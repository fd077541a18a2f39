# Bug 876: a tile address and the run's folder give their rights to whoever has them

State: shown to be impossible

**Found by.** A model, reading the records of release cdf9a99a.

**How it showed.** Anybody with a tile address sees that layer until it expires. Each copy of the folder holds the run's secret.

**Cause.** An XYZ layer is only an address, so the address must be the proof. Roles prove themselves to each other with the folder.

**Fix.** None for tiles: a request with the address is the same whoever sends it. It shows one layer, expires, and ends with its token, which now holds [through moves and restores](bug-861-revoked-token-comes-back-from-a-copy.md).
A folder for each role, with only its own keys, would be a new way to deploy, and no cure: all roles run as one user, who can read them all. The folder is made for its owner alone.

**Test.** `tests/front/test_gis.py` tests an address's scope, expiry and revocation. Its test of a cure is expected to fail. The folder has none.

**Cost.** None.
