# Bug 115: WebSocket ignored unknown fields

State: fixed

Found by a model, testing the clients. Five kinds of request were carried out whatever other fields they had. They were
exempt so that they could take their routes' `timeout`, which was then ignored too.

Every request is now checked, and that `timeout` is honoured. `test_every_request_refuses_a_field_that_it_does_not_know`
in `tests/front/test_plain_clients.py` failed before and passes now, as does the case that showed it.
