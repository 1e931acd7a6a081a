# Connections that were reset kept their memory

Found by an independent test of 0.9.0. After about 350 senders of back-fill had reset their connections, an idle gateway counted 115 MiB of arriving bodies until a restart.

**Cause.** A slow refusal moves its connection to another loop. Netty calls no `channelInactive` for a close that falls into the move, and that was where parked bytes, heads and the count of open requests were given back.

**Fix.** They are given back from the channel's `closeFuture`, which every close completes.

**Test.** `BulkTest.connectionsThatAreResetWhileTheyMoveGiveTheirMemoryBack`.
