# Bug 189: An HTTP repeat of an applied command got a final refusal once its object was gone

State: fixed

Found by a model, testing clients and files. `label=2027` was text while the command was declared, and a
number afterwards. So the repeat had another digest, and was told that its number had been used for another command.

The digest now covers a URL's arguments as they read with no declaration, which never changes. The command itself still
gets them as declared, and the digests of earlier formats still count.

The tester's test in `tests/client/test_watching.py` failed before and passes now. By the code, a text of
so many digits that it is no 64-bit number is still refused once its object is gone, but that refusal isn't final.
