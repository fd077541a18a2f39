# Bug 2300: signing out of a console cut off its user's WebSocket programs

State: fixed

A model found it, testing an earlier fix. A program that used the `websocket-client` library got "this session has been signed out" when its user signed out in a browser. Release 0.3.0 left it connected.

**Cause.** Signing out now ends all of a person's consoles, and the gateway took any connection with an `Origin` header for one. That library sends the header by default.

**Fix.** The page says `is_page` in its first login. A mark in the socket's address would do as well. A subprotocol would make the browser refuse any peer that doesn't repeat it.

**Tests.** In `tests/front/test_sessions.py`, every login now sends `Origin`, and `test_a_persons_sign_out_ends_all_their_consoles_and_no_program_or_later_console` failed before. `test_a_persons_sign_out_ends_their_console_in_another_browser`, in `tests/console/test_signing_out.py`, shows that a real page still says what it is.

**Cost.** A first login is decoded twice.
