# Bug 2301: a plain page that missed its key refused every token

State: fixed

A model found it, testing an earlier fix. If a gateway restarted as a page loaded, or took 4 s to give the key for sealing, the page refused every token from then on. It blamed plain HTTP, where a reload would have cured it.

**Cause.** The key's request had a timeout, which the page's other files don't have. A page with no key and a browser with no cryptography shared one message.

**Fix.** The page waits for its key as for its code. If the request fails, it says to reload. It doesn't ask again, since a later answer may come from the port's next holder.

**What stays.** Browsers give a plain page cryptography only at a loopback name. So a page at `http://HOSTNAME` on the gateway's own machine takes a link and no token, which 0.3.0 took. The changelog now has that step.

**Tests.** `test_a_page_that_was_slow_to_get_its_key_takes_a_token` and `test_a_page_that_never_got_its_key_says_to_reload`, in `tests/console/test_port_holders.py`, failed before.

**Cost.** None.
