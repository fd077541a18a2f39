# Version 0.4.0 charges commands more, and refuses some of the standard load

These are alternate runs of `python -m bench apart --work 2 --run ordinary=turns/40`, on one machine of 32 cores. The first run of a398f9ad waited 94 s in all for its host's processors, and no other waited 1 s.

| Commit | Step, ms | Served, % | p99 of those served, ms | Added, %, each ± 2 or more | Status, % | Of that, commands |
|---|---|---|---|---|---|---|
| a398f9ad | 136, 111, 109, 103 | 76, 100, 100, 100 | 787, 335, 319, 290 | 5.6, 2.6, 3.2, 2.6 | 4.8, 4.4, 4.3, 4.4 | 0.9, 0.7, 0.5, 0.6 |
| a08f7fa5 | 105, 111, 124, 123 | 100, 95, 88, 99.5 | 305, 433, 769, 350 | 3.3, 4.9, 3.5, 3.2 | 4.9, 5.3, 5.3, 5.2 | 1.0, 1.2, 1.2, 1.1 |

The load only just fitted before, so half a point more for commands is enough for refusals. The cause has not been measured, and no fix has been tried. The load's commands set a parameter, and Saltmarsh has an `on_access`. So the first suspects are the further calls of that hook after a command ([bug 1701](bugs/bug-1701-write-after-a-regrid-lands-on-another-patch.md)), and the guards around it.

Three earlier pairs, with d42cdfa3, showed p99s that could not be told apart. Their status and charges were not kept.
