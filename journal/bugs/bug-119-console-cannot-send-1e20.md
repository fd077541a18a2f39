# Bug 119: The console couldn't send numbers near 1e20, and a typed `via` broke the map

State: fixed

Found by a model, testing the console with a plasma's density and a box of 10 pc in cm.

JavaScript writes doubles below 1e21 without an exponent, so the gateway read whole numbers beyond 64 bits. Those past 2^53 now get an
exponent, as does a typed whole number beyond 64 bits. A flat `via`, which the gateway takes, was drawn as one point for each number; it
is now cut into points as the gateway cuts it.

Three tests in `tests/console/test_values.py` failed before and pass now.
