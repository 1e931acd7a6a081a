# A copied log directory started beside its silent original

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** Two voters were cut off behind something that still completed TCP's handshake. Their copies started with no option and made a second quorum, and an acknowledged write was lost.

**Cause.** An accepted connection counted as an answer.

**Fix.** c147aff5. The last address must refuse the connection, or say something on it. If the original speaks, the check for twins stops the copy.

**Test.** `CopiedLogNodeTest.aCopyIsRefusedIfTheLastAddressAcceptsConnectionsAndSaysNothing`.

**Cost.** A copy needs `--original-is-stopped` if something that waits for its client now has the last address, such as a node with TLS.

**What is left.** A firewall that rejects connections looks like a stopped process.
