# A large OTLP batch failed healthy nodes over

Found by an independent test of [the fix](large_otlp_batch_shows_in_part.md) that caused it. No release had it.
One batch of 8,192 histograms with 1.8 KB of labels had its leader taken for down, and then the heir. That took a busy machine or a `--failure-timeout` of 500 ms, with neither of which 0.9.0 failed over.
And a batch with over 2 KB of labels, which 0.9.0 stored, got 413.

**Cause.** The leader spelled out, hashed and packed all keys in one turn of its loop, and sent no heartbeat meanwhile. The limit had been halved to bound that turn.

**Fix.** A packed frame is read on a worker, and its keys are numbered eight pages to a turn. Gateways' later messages wait behind it, so the order is as before.
The last turn checks the part anew, deadline included, and numbers whatever a new table has forgotten. The limit is 512 MiB again.

**Tried in vain.** One page to a turn. Applying those entries took most turns, and of twelve batches of 490 MiB from four senders to a `--small` node, one was stored and five got 504.
With eight, six were stored in 8 to 13 s and the rest got 503. 0.9.0 stored six in 14 to 21 s. These are single runs at a load average above 100.

**Cost.** The node's other writes still wait for the frame, for up to 2 s at 250 MiB. At 490 MiB some got 503 after 4 s. The gateway packs the keys in one turn, and may count as down for a moment.

**Test.** `PackedPartTest`, and `DecodedCostTest` for the limit.
