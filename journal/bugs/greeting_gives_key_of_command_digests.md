# A node's hello told the key of command lines' digests

Found by an independent test of security. A reader who could reach a node's port for peers computed a stored digest, and so could test guesses at a password.

**Cause.** The key was the cluster's id, which a node sends before the secret is proved.

**Fix.** A new cluster draws its key, and keeps it in the settings. An older one goes on with its id, and from format level 7 a hello has only a hash of that. Nodes take either form.

**Not chosen.** A new key at the finalize would rename every series that has a command line, double what is resent across it, and leave the stored digests open to guesses.

**Left.** Whoever noted an older cluster's id before the finalize, or reads its logs, still has its key.

**Test.** `TcpNetworkTest.aHelloHidesTheClustersIdAndIsTakenByANodeThatStillTellsIt`.

An independent test restarted each node of a real 0.9.0 into this release, finalized under load and went on killing nodes, and all connected. In a new cluster no role's hello had the id.
