# Refused regions delayed a healthy region's flush

Found by an independent test of the fix for [flush_storm_starves_replay](flush_storm_starves_replay.md), f61563d8, which caused it for a region that had rested. Under steady writes it was older.

**How it showed.** The store took 0.5 s to refuse each file of four small regions. A healthy region flushed 2 MB and rested for 30 s. Its next flush waited another 30 s, and 7 of 95 writes got 503. No point was lost.

**Cause.** Eight failures in a row count as an outage, in which one flush runs at a time. The failing regions were charged next to nothing, so the queue's clock hardly moved,
and never reached the healthy region's charge for its last flush. Only that region could have ended the outage.

**Fix.** 491b8fdf. In an outage, a region whose last flush did not fail goes first. It either ends the outage or fails too, so it passes the others only once. Charges are unchanged.

The same case now has no 503, with the rest or under steady writes. The storm's case still cuts 18 files, and is readable 1.3 s after the store heals.

**Not taken.** Moving the clock on a failure while no healthy region is queued helps only a region that has rested.

**Tests.** In the storage node's `FloodNeighboursTest`, `aRegionThatHasRestedFlushesAheadOfThoseThatKeepFailing` and `aBusyRegionKeepsFlushingBesideSmallOnesThatFailSlowly` fail without the fix.

**Cost.** In a true outage, each queued region is tried once before any is tried again.

**Left.** A healthy region still waits for the attempts under way, for up to eight failures since the last success, and for the first attempt of each region queued before it.
In a simulated test, twelve regions that began to fail at once kept it waiting for over 10 s, once.
