# A damaged file made a node rewrite a later file without end

Found by an independent test of a8b7ee76, which brought it.

**How it showed.** Retention's cutoff lay inside a damaged file, and a later file corrected some of its expired points. With no write at all the node made 477 merges in 10 s.

**Cause.** The planner saw only the files after the damaged one, and so planned to rid the later file of its expired points. `ExpiryOrder.limit` saw them all, and rightly
dropped nothing, since those points are corrections. The output was like the input, and the same was planned again.

**Fix** (574ccbc6). Each run of sound files is planned by `ExpiryOrder.cutoffWithin`, which stops at the first time that it shares with an older file.

**Test.** `CompactionTest.noRewriteIsPlannedThatAnOlderFileWouldMakeVain`. It calls the new method, so it could not run without the fix, and only the script covers the call in `Compactor`.

**Cost.** While a file is damaged, later files keep their expired points from that time on, unless a whole file has expired.
