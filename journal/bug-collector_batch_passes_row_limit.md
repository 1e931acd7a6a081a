# Open: `collector_batch_passes_row_limit`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/collector_batch_passes_row_limit.py) shows it.

- Kind: dropped points in plain use (refused by Skerry, after the collector had acknowledged them). Arguable:  lists the limit, but a collector cannot be set by it, and the manual gives no settings for one.
- Trigger: a collector with default `batch` and `otlphttp`. 20 services with the Java agent's usual resource attributes each send 200 histogram points within its 200 ms. That is half of a default batch. No fault.
- Expected: 4,000 histograms stored.
- Got: 413, and none. The real collector, 0.152.0, built from Debian's source package, logged `Permanent error … 413 … "dropped_items": 4000` (1 of 1). It stored 2,000 such points, and got 250 through a 25 s loss of quorum.
- Runs: 2 of 2. Control (two requests): holds.
- Cause: `OtlpSeries` puts the whole resource into the key of each bucket, and `Output.addRow` counts each key in full against `Limits.ROWS_BYTES`. With 16 rows a point, a full batch passes it once keys are over about 380 bytes.
- Fix: bound what the gateway really holds, or take such a request in several parts. At the least, give `send_batch_max_size` in the manual.
- Same mistake (by reading): an SDK sends all its series in each request, so one service with about 3,000 such points is refused at every export.
