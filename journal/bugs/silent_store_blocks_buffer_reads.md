# A silent store stopped reads of buffered points

Found by an independent test of reads.

**How it showed.** The store took calls and answered none. Eight clients exported uncached data, gave up after 5 s and tried again. From about 25 s on, a read of one buffered point timed out.

**Cause.** An export fetches inside its slice, and goes on after its client has left. Only 32 such slices gave up their places in the lanes, and the next ones kept theirs. Slices that wanted the same range queued on a lock, and each then waited out a deadline of its own, so they piled up.

**Fix** (2737602d). A slice that waits for the store always gives up its place. To bound the threads, a scan is refused if 256 slices wait already, or 512 if it has sent data, and the gateway asks again. A failed fetch fails all that waited behind it, so a slice lasts one deadline.

**Test.** `SilentStoreTest.exportsThatWaitForItHoldUpNoOtherRead` and `KeyedLocksTest`, both seen to fail without the fix.

**Cost.** A node may have 512 waiting threads in place of 32. An export that is under way is cut short past that limit.

**Considered and dropped.** Refusing at the old limit of 32, which a healthy cluster reaches with cold caches. Interrupting the fetches of ended scans: the HTTP client's sockets take no interrupt on a platform thread.

**Left, from reading.** A long scan that waits for the store keeps its place among the long scans until its call ends, so other long scans can queue behind it. Calls to a store in a directory have no deadline.

**Wrong turn.** The test first silenced the store before gateway and node had met, so that the node could not identify the gateway and answered nothing.
