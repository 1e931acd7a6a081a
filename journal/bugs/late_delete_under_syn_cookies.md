# A delete that was held up behind a SYN cookie took later writes

The fix for [late_delete_takes_later_writes](late_delete_takes_later_writes.md) left it. That bug's script showed it on real processes, with `net.ipv4.tcp_syncookies=2`.

**Cause.** The age of a handshake came from how often the kernel had repeated its half. It keeps no state for a cookie, and so repeats nothing. It sends cookies when a listener's queue is full, which is just when requests are held up.

**Fix.** With no repeats, the handshake's age is the connection's first round trip. The kernel takes that from the timestamp that the client echoes, so it covers the whole delay: 3.37 s for one of 3.33 s, and 0.05 s for none.
A cookie without timestamps leaves the round trip at zero. That connection counts as two minutes old, which is as long as Linux takes a cookie.

**Test.** `HandshakeAgeTest`, with the figures that the kernel gave. The script holds with and without TCP timestamps.

**Cost.** While a gateway sends cookies, a client without timestamps gets 503 if it repeats a delete without an id within two minutes.

**A wrong guess.** We had taken it that the kernel knows nothing of such a handshake.
