# A storm of small flushes starved a refused region

Found by an independent test of the fix for [calm_buffers_block_replay](calm_buffers_block_replay.md), df0fbb29, which caused it.

**How it showed.** The store refused two regions' files, and took 0.3 s over others. One failed over to the other's node, and did not fit. Under steady writes that node cut 130 files of about 40 KiB in 10 s,
and no longer tried the refused regions. After the store healed, the region stayed unreadable for 15 to 38 s. No point was lost.

**Cause.** Any gap below a replay's level counted as room that flushes could make, though new writes filled it first. And a failed upload was charged in full to its region, which then waited for as many bytes of small flushes.

**Fix.** f61563d8 and 677afe23.

- Buffers are flushed for a replay only if that can give it over a 32nd of the budget, or a sixteenth if it cannot flush either. A healthy replay must still pass a stuck one, which stops a sixteenth below it.
- Once the replays have stood still for 5 s, that is tried for 5 s in 30.
- After a failure, a region goes no further back than the end of the queue.

The same case now cuts 18 files of 239 KiB, and is readable 1.5 s after the store heals.

**Tried in vain.** The least room alone left a storm with one stuck region and uploads of 1 s. Not charging a failed upload at all lets regions that fail slowly keep every slot.

**Tests.** In the storage node's `FloodNeighboursTest`, `aReplayThatDoesNotFitBringsNoStormOfFlushes`, `flushesThatGainAReplayNothingDoNotKeepASlowStoreBusy` and `aRefusedRegionIsTriedAgainAmongEndlessSmallFlushes` each fail without their part.
`regionsThatFailSlowlyLeaveTheOthersTheirTurns` fails if failures are free.

**Cost.** A stuck replay that would fit only in the last sixteenth below its level can wait for the store. One that heavy writes kept from its room can wait 25 s longer after they end.

**Left.** With 95% of the budget stuck, uploads of 0.5 s and steady writes, the replay [waits for the store](large_failover_waits_for_flushes.md), as before.
Regions that failed slowly [kept a healthy region waiting](refused_regions_delay_rested_flush.md), which has since been fixed.
