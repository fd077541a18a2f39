# Bug 200: a refused certificate was reported as a lost quorum if one endpoint was down

State: fixed

A model that tested the operator's tools found it, with two endpoints, of which one refused the client's certificate and one was down.

A refusal was reported only if every endpoint gave it. Otherwise the last error won.

The refusal is now named whenever no endpoint answers. A gateway still waits, since the endpoint that is down may accept it, but each of its warnings gives the cause.

The tester's `test_a_refused_certificate_is_named_though_an_endpoint_is_down`, in `tests/log/test_operating_existing_etcd.py`, was an expected failure, and passes now.
