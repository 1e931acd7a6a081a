# A token outside ASCII got 401 as Bearer or Token

Found by an independent test of tokens. It worked as a password, and not in curl's headers or `skerry status`.

**Cause.** A header reaches the server as one character for each byte, and those were encoded as UTF-8 again.

**Fix** (7380366f). The bytes are compared as they came, too. The old reading stays, since browsers and Python send Latin-1.

**Test.** `TokensTest.aTokenOutsideAsciiIsFoundInAHeaderOfEitherEncoding`, seen to fail without the fix. It costs nothing.
