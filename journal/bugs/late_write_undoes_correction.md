# Open: a write that the network delays undoes a correction

**Found by.** An independent test, on real processes of 0.7.0. The manual excepts waits in the network.

**How it shows.** A client's packets are lost for 35 s. It closes the connection, resends through another gateway, and corrects the value. TCP then delivers the first copy, and the old value returns.

**Cause.** A write's age counts from its arrival.

**Why it is open.** On a connection that was already open, the gateway gets the same bytes as from a client that writes the old value back on purpose, and then [shuts its sending side](half_closed_write_is_dropped.md) or closes.
That write must be stored. Nothing in line protocol or remote write says when a request was sent. Neither of these was built:

| Way | Against it |
| --- | --- |
| Drop a write that comes with its FIN | Earlier releases did, and lost the writes of `nc -N`. The FIN may also come a retransmission later than the body |
| Send an interim answer first, and drop the write on a reset | It drops the writes of clients that never read their answer. It also misses the late FIN, unless every write waits a round trip |

A client that resets the connection as it gives up, with `SO_LINGER` 0, has its own kernel discard the copy.
