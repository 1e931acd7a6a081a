# A follower without its store fails reads

**Found by.** An independent test on real processes. 0.5.0 has it too.

**How it shows.** One follower's store calls hang. With `read_from=follower`, exports get 503 after 15 s and queries after 30 s, though the leader answers at once.
It ends after about 40 s, when the node is sick and has lost its followed regions. Nothing is lost or wrong.

**Cause, from reading.** `ScanRun.onSecond` fails an export as `TIMEOUT`, and `NodeScan` asks another node only after `UNAVAILABLE`. A query's scan answers `Working` until the query times out.

**Fix.** A scan's `Working` now says how long the store has been silent, for its workers or for the node's reading ahead. After 3 s the gateway leaves a follower, if it has yet to ask the leader.
It does so only on that first round. So a store that is slow for all costs 3 s for each follower, and a read whose leader is down comes back to the follower and waits there. A query that only computes for long stays where it is.

**Test.** `FollowerWithoutStoreTest` failed without it, and the script held with and without its control.

**Not chosen:** having the follower fail the scan by itself.

- `RegionSource.Pinned` does not say whether a snapshot is a follower's, and the leader must not give up so soon.
- A scan that waits in the `Prefetcher` has no worker, so `fetchNanos` does not see its wait.
- With a store that is slow for all, each follower would use up some of the read's 15 s of patience. With the leader down too, reads that succeed now would fail.
