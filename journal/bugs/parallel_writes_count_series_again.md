# Writes on their way together each paid for the same new series

Found by an independent test of real clients.

**How it showed.** vmagent sends a backlog over several connections. With 1,000 new series and room for 1,900, the first request
was charged, and the others got 400 for the same series, which an agent drops.

**Cause.** This bug, [a refused write that paid](refused_write_spends_series_limit.md) and
[a table that went stale](restored_limit_refuses_known_series.md) have one cause. A series was "known" once a gateway had said that it
was paid for, and was charged by a count that could be out of date. Neither followed what was stored.

**Fix** (b601ca5b). Both now follow the stored points.

1. A leader's table catches up with its region before it calls a series new.
2. The gateway does not charge that count. It keeps room for it, and tells the other gateways how much it keeps.
3. Once the write is stored, each leader says how many of those series nobody else has paid for (`Learned`, from `PaidSeries`), and that
   is charged. A write that is refused, or in doubt, pays nothing.
4. A write gets 400 only if its series did not fit in the room that there was *when the leaders were asked*. Every series charged by then was
   stored by then, so none of them is in the count. If it fitted then and does not now, others may have taken the room for the very same
   series. It is counted again, after a pause that doubles, and gets 503 if that would pass the 4 s for admission.

**Tests.** `SeriesLimitTest`, on a simulated cluster with two gateways: 8 of its 9 cases fail on the old code. The ninth checks that parallel
writes of different series still keep to the limit. `SeriesCensusTest` has the leader's side.

**Cost.** Only tokens with a limit on new series pay, and only for writes that have new series: one confirmation from the log for each region
with a new series, four at a time, and one more message each way. A leader keeps the hashes paid for in the last minute or two, in 24 MiB at most.
`Counted`, `Learn` and `Use` each gained fields, and `Learned` is new. A leader of 0.5.0 sends no `Learned`, and is taken at its count after 1 s.
New series in a write that ends in 504 but is stored are free.

**Left.** If a region changes its leader between two parallel writes' counts, each leader can call a series unpaid, and it is charged twice.

**Considered and dropped.**

- *Let one write with new series go at a time.* With churn in every request, as from Prometheus' shards, a token would get one write for each commit.
- *Compare hashes within the gateway.* Two gateways behind a balancer would still both charge.
- *Charge at once, and give back on a refusal.* A second write that was told "known" meanwhile is stored free, and the leader would have to forget
  series that by then are stored.
- *Charge the whole count when stored, and give back what the leaders strike out.* Between the two, another gateway sees a false level and refuses by it.
- *Refuse only when nothing has been charged since the count.* At the limit the allowance trickles back and small writes keep taking it, so a large leaking
  write would get 503 for ever, and its known series would queue behind it. Hence the room at the time of asking.
