# A twin that could not verify a certificate ended the healthy node

**Found by.** An independent test of the operator's tools, on real processes at 835166c9.

**How it showed.** On a cluster with a private authority, a twin without `--tls-ca` took the id, though it could talk to nobody.

**Cause.** The greeting used the twin's own TLS settings, and took a failed handshake for silence.

**Fix.** 95767d2e. The greeting uses none of them. It listens for a plain hello, and after 250 ms of silence for one under TLS with any certificate. It sends nothing, and the answer can only refuse this start. Refusing on any failed handshake was rejected: another program on the old address would then keep a node from starting.

**Test.** `TcpNetworkTest.aNodeAnswersAGreetingWhateverItsCertificate`. It uses the greeting's new signature, so the failure without the fix was seen only with the finder's script.

**Cost.** Taking over from a silent process takes 250 ms longer.
