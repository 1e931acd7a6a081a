# A follower that was cut from the log's leader showed deleted points

Admitted in the manual, and shown on real processes by an independent test.

**How it showed.** A delete got 204, and reads with `read_from=follower` showed its point for as long as the cut lasted.

**Cause.** A delete waited 5 s for followers and then went on. Nothing took such a follower out of service.

**Fix** (d0fa025f). A follower leaves its reads to the leader while its manifest lacks any delete that reaches it, finished or not. It knows
of deletes from the settings, and the 204 waits until every storage node has those or has lost its [lease](cut_storage_drops_backfill.md).

Looking for the lacking delete at each read, as first planned, is not enough. The settings forget a purged delete's regions, and all but the last
100 deletes, so `delete --purge` would have put the follower back in service. `OwedDeletes` notes each as it comes, and takes one that it may have
missed to reach every region.

**Test.** `CutOffNodesTest` cuts the follower from the log's leader, from the controller too, and from everything. All three failed without the fix.

**Cost.** While a delete is under way, its regions' follower reads go to their leaders. With followers, a delete takes 5 s while a storage
node is down. A follower that was out of touch for the whole life of a delete may leave its reads to the leader until the region's next delete, or until it is opened again.
