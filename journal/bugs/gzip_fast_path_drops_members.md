# A damaged gzip member was judged by a later one's trailer

A body is now [inflated once](../known-labels.md#changes-beside-it), by a call that says where the member ends.

Found by an independent test of [the earlier gzip fix](gzip_tail_silently_dropped.md), whose journal had seen it by reading. 0.5.0 has it too.

**How it showed.** A body of a member with one wrong bit in its checksum, a second member, and the first again, sound, got 204. The second member was not stored.

**Cause.** The whole-buffer decoder stops at the end of the first deflate stream, and its binding does not say where that was. We took the body's last eight bytes for that
stream's trailer unless they also occurred earlier, which the damage prevented.

**Fix** (678fe6b0). The guess is gone. The decoder first gets the stream without its last byte. If that is enough, the stream ends before the trailer, and the body goes
to the streaming decoder, which checks every member. If it is not, and the whole is, the stream ends exactly there.

**What we turned down.** Looking for a second header misses one that is damaged too. Streaming every body is simplest, and took nearly twice as long as the fix.

**Test.** `LineProtocolTest.aGzipMemberIsNotJudgedByALaterTrailer`, which failed without the fix.

**Cost.** A body is inflated twice, and no longer searched. For 5,000 lines, 325 KB packed to 81, the best of 500 rounds in a bare loop on a busy machine took 332 µs the old way,
462 µs the new way and 868 µs by the stream. That is 26 ns more for a line. The cluster's benchmarks were not run again.
