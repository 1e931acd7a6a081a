# Open: `closed_region_refuses_shuffled_writes`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/closed_region_refuses_shuffled_writes.py) shows it.

A region that is closed for lack of memory refuses every write with a row for it, so shuffled writes stop.

- Kind: P8. Already admitted.
- Promise, and so expected:  (P8), one region's backlog must not starve the others.
- Trigger: The store refuses one region's files, so it cannot flush, and closes. The other regions, the log and the other storage node have room, but every request with one row for it gets 503, which under shuffled traffic is every request. --control lets it flush.
- Got: BUG: 26 rows for healthy regions get 204, and with one row for region 0: [(503, '{"error":"nothing was stored, try again: region 0 is over its share of memory","stored":0,"code":"unavailable","message":"nothing was stored, try again: region 0 is over its share of memory"}'), (503, '{"error":"nothing was stored, try again: region 0 is over its share of memory","stored":0,"code":"unavailable","message":"nothing was stored, try again: region 0 is ov
- Runs: shown twice on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: Requests are admitted whole. Needs MinIO.
- 0.5.0: not run.
