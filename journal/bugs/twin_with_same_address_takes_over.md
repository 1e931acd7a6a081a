# A copied settings file ended the healthy node

**Found by.** An independent test of the operator's tools, on real processes at 835166c9.

**How it showed.** A twin with the same `id` and `advertise` took the id. The healthy node ended, and writes got 503.

**Cause.** A start did not greet a predecessor with its own advertised address, taking that for the socket that it had just bound.

**Fix.** 95767d2e. The greeting is left out only where the address is that very socket: the bound address, or one of this machine's on a wildcard's port.

**Test.** `IdentityTest.aSecondProcessThatAdvertisesTheRunningNodesAddressIsRefused`, which was not run without the fix.

**Cost.** A node that is advertised through a proxy or address translation greets its own silent socket, which adds about 2 s to each restart.

**What failed, and what is left.** `Standby` and `Roster` still take the same address for a predecessor. A twin now gets that far only if the first process did not answer, and then it is the successor.
