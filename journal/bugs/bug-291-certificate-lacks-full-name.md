# Bug 291: `ca.pem` didn't cover a gateway's full name

State: fixed

A lead that a model repeated. With `init --gateway-hosts login1`, `curl --cacert ca.pem https://login1.example.org` failed the check of the name.

**Fix.** A gateway makes a certificate for any name that a client asks for, if its first label is one of the gateway's own. It keeps the last 16. Asking DNS was rejected: that can block, and outsiders may know another domain.

**Test.** `tests/front/test_port.py::test_the_runs_certificate_covers_the_full_name_of_its_host_and_no_other` failed before, and passes now.
