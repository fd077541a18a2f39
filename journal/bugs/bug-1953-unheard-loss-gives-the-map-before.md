# Bug 1953: a map that found no room could pass for the one before

State: fixed

It is the rest of [bug 1590](bug-1590-new-connection-gets-an-older-map.md), and a model listed it from that page.

**Cause.** A gateway asked the nodes which maps they held, to learn of steps that it had not heard of. A map that was never written showed nothing.

**Fix.** A rank makes the map's folder before it writes, and a folder takes no page. The gateway now asks for the newest such name, whether it holds a share or not.

**Test.** `test_a_map_that_found_no_room_is_named_before_the_gateway_has_heard_of_its_step`.

**Cost.** None. The new question reads no file.
