# Bug 120: The console's smaller faults

State: fixed

Found by a model, testing the console.

| Fault | Fix |
|---|---|
| No outline of a flat region on an upright slice | Boxes get the domain's height, and polygons are cut by the plane |
| The slider kept another mesh's range | Levels and ratios count as a change of grid |
| An infinite default was refused | Left as it is, it isn't sent |
| `[1.0, 2.0]` reached a handler as integers | Arrays that are typed or declared with points are sent with them |
| With slow steps, the map was mostly in error | A query gets three steps more than its 2 s |
| After a resume, a page waited for other people's commands, as in bug 201 | It carries only the indices of its own |
| "A rank has died" stayed after the command applied | The page goes on waiting, also after the run's end |
| A series in lists was "nothing there"; a scalar `start` threw | Lists are read, and a line needs two points |
| The history rounded a small box to nothing | It shows every digit |
| `'-Infinity` in CSV | No apostrophe |
| A view over 1 MiB was called an outage; half a character would be repeated for ever | Both are refused before sending |

Each has a test in `tests/console/test_values.py` or `test_slow_runs.py`, which failed before and passes now.
