# Bug 836: a function that returns the wrong array is never found

State: shown to be impossible

The manual admits it, and a model wrote down why. A solver that binds `u` to its `v`, or gives a square patch transposed, gets wrong replies.

Take a second solver, whose true `u` is what the first one returns. It is sound, and makes the same calls with the same bytes. So any check that refused the first would refuse the second.

There is no test, since none could pass.
