# A node checks whom it has reached

**How it showed.** Storage nodes advertised names and shared one port, without TLS. Two restarted with each other's addresses, or three in turn each took the address just freed. DNS was right throughout.
Writes and reads then failed until the gateway was restarted, while `skerry status` showed every node up.

**Cause.** The JVM kept a name's address for 30 s, so the gateway dialled s1 and met s2. The handshake proved only that the other end belonged to the cluster. The connection was sound, so the name was never looked up again.

**Fix.** The dialling end compares the address in the other's hello with the one that it meant, and closes if they differ. Hellos have always had the address, so this works against 0.6.0 nodes too.
The JVM now keeps an address, or the lack of one, for 1 s, which is less than a restart takes. A name that does not resolve is logged: before, it looked like a node that was gone, for which the runbook's remedy is a forced recovery.

| Not chosen | Because |
| --- | --- |
| Only a shorter cache | DNS servers have caches of their own, and one wrong answer would still last for good |
| No cache at all | A dead peer is dialled five times a second, by every node that has a message for it |
| Keeping the connection for the node that answered | It would replace a sound one, up to five times a second, and each close is a hint that the node has died. So the check comes before the proofs |

**Test.** `TcpNetworkTest.aNodeDoesNotPassForAnotherWhoseNameLeadsToIt`, which failed without the check.

**Left.** A 0.6.0 node that dials can still be misled, since its hello does not say whom it meant. Upgrading or restarting it ends that.

## A temporary folder that is noexec

Netty unpacks its epoll library into the temporary folder. Where that is `noexec`, nodes fell back to NIO in silence, which has no `TCP_USER_TIMEOUT`: after a cut of 28 s, writes took 26 to 28 s to resume, and not 1 s.
The library now ships unpacked in `lib/`, and a node on Linux warns if it still does not load. Unpacking into the node's directory was not chosen, since data volumes are often `noexec` too.
