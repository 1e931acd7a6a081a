# Requests that waited for a starting gateway undid corrections

Superseded by [one rule for the age of a request](../age-of-a-request.md).

**Found by** an independent test of [a72733c7](backlog_after_pause_undoes_correction.md); 0.5.0 has it too. A gateway restarted while the store took 8 s a call,
or was paused just after it took its port. 20 writes and a delete waited 31 s. All got 204: the writes undid their corrections, and the delete took a later point.

**Cause.** A node takes its port, calls the store, and only then builds the parts that notice pauses. Clients waited in the kernel's queue, and nothing counted that time.

**Fix** (02b197b8). `CatchUp` exists from the bind, and its first sweep tells which bytes can have waited for the start. If the bind was over 3 s ago, their requests count as
held since then, like pipelined ones, which writes and operators' changes already distrust. `/ready` waits for that sweep, so a client that waits for it is not refused.

**Rejected, unbuilt.** Starting both `Standstills` at the bind: a start of over 1 s would make early admin calls suspect. Closing the waiting connections: a 503 says that nothing was stored, and a reset does not.

**Test.** `CatchUpTest.whatWaitedForASlowStartWasHeldForThatLongAndWhatComesLaterWasNot` fails with the fix taken out. The wait of `/ready` has no test of its own.
On real processes, one run each with the slow store and with the pause: all 20 writes and the delete got 503, and a fresh write was stored 0.3 s after the gateway's first answer. With neither, all got 204.

**Cost.** After a start of over 3 s, all writes that came before the first sweep's end get 503, also those that waited only briefly. No format or protocol changed.

**Left.** The sweep's own gaps: [a lack of descriptors](no_descriptors_undo_correction.md), and without epoll the bytes that a socket's first read leaves behind.
