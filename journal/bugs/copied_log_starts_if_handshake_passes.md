# A copied log directory started beside its silent original

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** Two voters were cut off behind something that still completed TCP's handshake. Their copies started with no option and made a second quorum, and an acknowledged write was lost.

**Cause.** An accepted connection counted as an answer.

**Fix.** c147aff5. The last address must refuse the connection, or a node must answer there. If the original speaks, the check for twins stops the copy.

**Test.** `CopiedLogNodeTest.aCopyIsRefusedIfTheLastAddressAcceptsConnectionsAndSaysNothing`.

**Cost.** A copy needs `--original-is-stopped` if another program now has the last address.

**A wrong guess.** The first form waited for any byte. But a node with TLS waits for its client, so a second test found a copy refused whose old address another node had taken (`tls_copy_refused_at_reused_address`).
It now uses the greeting of the check for twins, and `TcpNetworkTest.aNodeAnswersAGreetingWhateverItsCertificate` covers that.

**What is left.** A firewall that rejects connections looks like a stopped process.
