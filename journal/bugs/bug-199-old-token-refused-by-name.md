# Bug 199: after the upgrade, an old token was refused on the gateway's own machine

State: fixed

Found by a model, testing the upgrade from 61162b4. The changelog says that an old token works there, and it didn't if the gateway had a host name.

**Cause.** The client took only `localhost` and loopback addresses for this machine.

**Fix.** It asks the kernel whether each of the name's addresses is its own. Trying to bind the address would succeed for any, where `ip_nonlocal_bind` is set.

**Test.** `test_an_old_token_works_on_the_gateways_machine`, in `tests/upgrades/test_format_1.py`.

**Cost.** A name look-up, only for old tokens.
