# Bug 399: `init --gateway-hosts localhost` gave the gateway the station's port

State: fixed

Found by a model, testing the operator's tools.

**Cause.** Ports are counted for each host's name, and a lone station's is 127.0.0.1.

**Fix.** `localhost` counts as that. `init` asks no name server, so another host that is named once by name and once by address would still clash, and say so as its role starts.

**Test.** `tests/cli/test_run_folder.py`, which its finder saw fail.
