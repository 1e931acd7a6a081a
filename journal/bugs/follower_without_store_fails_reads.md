# A follower without its store fails reads (open)

**Found by.** An independent test on real processes. 0.5.0 has it too.

**How it shows.** One follower's store calls hang. With `read_from=follower`, exports get 503 after 15 s and queries after 30 s, though the leader answers at once.
It ends after about 40 s, when the node is sick and has lost its followed regions. Nothing is lost or wrong.

**Cause, from reading.** `ScanRun.onSecond` fails an export as `TIMEOUT`, and `NodeScan` asks another node only after `UNAVAILABLE`. A query's scan answers `Working` until the query times out.

**Test.** The script `follower_without_store_fails_reads`, which is expected to fail.

**Why it is open.** No fix was built. The obvious one fails a follower's scan as `UNAVAILABLE` once a fetch has waited a few seconds. It is not small, and has risks:

- `RegionSource.Pinned` does not say whether a snapshot is a follower's, and the leader must not give up so soon.
- A scan that waits in the `Prefetcher` has no worker, so `fetchNanos` does not see its wait.
- With a store that is slow for all, each follower would use up some of the read's 15 s of patience. With the leader down too, reads that succeed now would fail.
