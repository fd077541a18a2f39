# Bug 112: Clients stayed on a gateway that was paused, or had lost a station

State: fixed

Found by a model, testing the clients. An upload waited 10 s for a paused gateway, and held up the client's other
commands. A gateway that was cut off from one station gave partial replies for as long as that lasted.

An upload didn't hear that its client had moved, and a partial reply counted as a success.

An upload that stands still at a gateway which the client has left is now broken off. On a slow link every gateway can
look silent, so that wait doubles each time. A partial reply is held for up to a quarter of a second while the other
gateways say whether they reach every rank. If one does, the client moves and asks again. `fit` would not do for that,
since it is also false under load. A gather that lacks nodes tries the other gateways too.

A test in `tests/client/test_slow_and_cut_off.py` and `tests/races/test_trouble.py` failed before and pass now,
as do both cases that showed it. The cost: with several gateways and a node really lost, one reply a second comes later,
and each client logs in to the other gateways that often.
