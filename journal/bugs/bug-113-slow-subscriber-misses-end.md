# Bug 113: A slow subscriber never heard of the end

State: fixed

Found by a model, testing the clients. Under `livesteer run` the gateway ends soon after the simulation. A subscriber
that was busy or sleeping then got no last step, only a broken connection.

A subscription holds no poll between updates.

One that stays away for a tenth of a second now leaves a poll for a step that never comes, which the gateway answers
with the last step when the run ends. Keeping the gateway alive for its subscribers was rejected, since one of them can
take minutes.

A test in `tests/client/test_slow_and_cut_off.py` and one in `tests/front/test_plain_clients.py` failed before and pass
now, as does the case that showed it. The cost: one waiting query for each slow subscription.
