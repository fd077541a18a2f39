# Leads about launchers, clients and links that showed no new bug

A model followed these up. The others are bugs 271, 289 to 293, 321, 344, 366 and 367.

| Lead | What was run | What was seen |
|---|---|---|
| Gateways log tracebacks from uvloop's TLS on delayed links | An agent restarted behind delays of 0.2, 0.4, 0.8 and 2.5 s each way | No traceback in its log or the gateway's |
| A node that always lags by over 2 s is named as missing | The same | From 0.8 s on, replies named it, with "its link to the steering network is down". That is true, and [the limit](bugs/bug-292-distant-link-never-opens.md) of `silence_s` |
| `query --out` replaces files unasked | Nothing | It is left so, like `curl -o`: scripts that save the newest step may depend on it |
| Variables of `netCDF4.MFDataset`, h5netcdf and SciPy are scattered as plain arrays | Nothing new | They are refused since [bug 823](bugs/bug-823-arrays-of-unknown-types-lose-their-labels.md), whose test has all three |
| A polygon across a globe's seam is masked in a window | One from 20° W to 20° E, on a mesh from 0 to 360 | The picture spans both parts, from -20 to 380. At 4 by 4 no sample falls in either, and at 200 by 320 each has 3,200. Nothing is wrong, but two windows give more detail |
| NaN is taken for a bool parameter | `set` and `follow` of one, and `set` and `scatter` of a bool field | All are refused. By reading, a running solver's own NaN becomes true, as in Python, so that no assignment ends a run |
