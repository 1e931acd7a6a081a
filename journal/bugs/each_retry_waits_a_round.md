# Each retry of a flush waits a whole round of the refused regions

Open. **Found by** an independent test of [6a7029f0](retry_starves_behind_refused_regions.md), which caused it.

**How it shows.** The store takes 2 s to refuse each file of 18 regions, and six uploads in a row of another fail. Its attempts come 8 s apart, and it gets 503 after about 200 writes. Before 6a7029f0 it stored all 230.

**Cause,** by reading. A region with a backlog used to keep its place in the queue. Each failure now sends it to the tail.

**Why the fix stays.** This wait is bounded, and the starvation that it ended was not. Ordering retries by the time that their failures took was not tried.

**Test.** The script of this name.
