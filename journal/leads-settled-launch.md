# Leads about launchers, clients and links that showed no new bug

A model followed these up. The others are bugs 271, 289 to 293, 321, 344, 366 and 367.

| Lead | What was run | What was seen |
|---|---|---|
| Gateways log tracebacks from uvloop's TLS on delayed links | An agent restarted behind delays of 0.2, 0.4, 0.8 and 2.5 s each way | No traceback in its log or the gateway's |
| A node that always lags by over 2 s is named as missing | The same | From 0.8 s on, replies named it, with "its link to the steering network is down". That is true, and [the limit](bugs/bug-292-distant-link-never-opens.md) of `silence_s` |
| `query --out` replaces files unasked | Nothing | It is left so, like `curl -o`: scripts that save the newest step may depend on it |
