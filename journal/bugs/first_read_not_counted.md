# The read that ended a handshake was not counted

Found by a run of CI, in which `TcpNetworkTest.bothEndsSeeThatALargeMessageIsOnItsWayAndThatItNoLongerIs` counted 16,356 bytes fewer than its message had. It came with 06cd9d09.

**Cause,** by reading. A read was counted only if the connection was established before it, and the read that ends the handshake may bring the start of a message.

**Fix.** The read is counted after it is parsed. The test is unchanged, and fails without this only by chance. It costs nothing.
