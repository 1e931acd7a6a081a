# Large appends in flight can need more room than a restart has

**Open.** Found by an independent test of the log. Two nearly full log disks with a reserve of 4 MiB lost power, with two appends of 5 MB in flight. Both followers copied the leader's log until space was freed by hand. Nothing was lost.

**Cause.** A recovery must copy the best log's uncommitted appends before it votes, and [cannot drop them](full_followers_stop_restarted_topic.md). The room that is held for that is nine sixteenths of the reserve, whatever is in flight.

**Not tried.** Bounding what is in flight over all topics by that room. Other files can fill a disk at any moment, so the bound would apply to empty disks too, and limit every cluster's writes. The script of this name showed the bug in four of five runs.
