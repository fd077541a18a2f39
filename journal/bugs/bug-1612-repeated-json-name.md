# Bug 1612: a gauge with a repeated name replaced its namesake

State: fixed

A model gave `livesteer record` three gauges, two of them named Weir. It kept two columns, and the first held the third gauge's values.

**Cause.** JSON's parsers keep the last of two equal names.

**Fix.** `json_names.check` refuses a repeated name in the shell's arguments and additions, in addresses, in HTTP bodies and in WebSocket messages.

**Test.** `tests/front/test_json_as_typed.py`.

**Cost.** Such JSON is parsed twice, since msgspec has no hook for names. Bodies of over 1 MiB, which are arrays, are not checked.
