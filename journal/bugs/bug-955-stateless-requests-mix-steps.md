# Bug 955: plain HTTP can show an older step on a new connection, and a GIS's cache can mix tiles' steps

State: shown to be impossible

The manual of release cdf9a99a admitted both, and a model wrote down why.

**A new connection.** A first request from somebody who has seen step 100 elsewhere is the same, byte for byte, as one from a colleague on that token who has seen nothing. The gateway may not have heard of step 100.
So only the request can say, and `seen` does. Each reply still names its own step.

**Tiles.** A tile that a GIS takes from its cache is never asked for. And two requests don't say whether they are for one screen or for two, so a pause between them is the only sign.

There is no test, since none could pass.
