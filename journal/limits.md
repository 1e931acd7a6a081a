# Limiting a sender

One sender made 8M series in 11 s, and nothing showed it. A limit had to cost nothing for each point while it
is not set, refuse a request whole before any part is sent, and hold across gateways. A gateway keeps no table
of series.

## Who knows that a series is new

Only the last option was built. The others were argued.

| Option | Verdict |
| --- | --- |
| Count the keys that a leader numbers for the log | Free, but numbers start again at each flush and move, so a steady fleet would look new twice an hour. It also learns too late to refuse |
| Limit by a sample of points | One hit stands for 100,000 points of a busy token, which is a whole hour's limit |
| Refuse everything once a token is over | A leak in one job would stop all of that sender's meters |
| Ask leaders first, with a hash of each row | Exact, refuses whole, and lets known series pass. Only limited tokens pay: one more round trip, and a look-up for each row |

A leader builds its table from a snapshot, as a query would, so the write path has no hook at all.

Tokens without a limit are sampled instead: after a write is stored, was this point its series' first?

## Across gateways

An equal share for each gateway would give a sender that uses one of them a fraction of its limit, and asking an
owner would put one node on every write's path. So each gateway keeps the whole bucket, and reports what it charges.

## Runs

Two gateways, three storage nodes and 24 regions, on a shared 32-core machine with a load average of 50 to 150.
Four connections sent 1,000 lines of ten fields a request, flat out.

| Run | Result |
| --- | --- |
| No limit, every point a new series, 11 s | 20,020,000 stored. Shown with an example at 2.1 s, and estimated as 20,020,000 |
| The same at 100,000 an hour, in an empty cluster | 100,000 stored |
| The same after another token's 20M series, first design | **550,000** stored |
| The same after 15M series, with sampled tables | 100,000 stored, and counted as 99,986 |
| 200,000 points a second for 20 s, 100 lines a request | 4,192,000 through both gateways and 4,056,000 through one, of 4,200,000 allowed |
| `bench`, in which 3% of the points begin series | 1,765,010 counted under a limit, but only 308,750 estimated without one |

Thousands of points per CPU-second in `bench --series 1M --shuffled`, with the three clusters running at once.
The low rates leave much of the time to compiling and ticks.

| Load | No sampling | Default | Both limits set | p50 wait, default and limited |
| --- | --: | --: | --: | --- |
| Lines, 1M/s, no final flush | 1,085, 989 | 1,029, 932 | 983, 918 | 13 and 26 ms, 13 and 23 ms |
| Remote write, 400k/s, no final flush | 302, 245 | 279, 237 | 284, 224 | Starved of CPU |
| Lines, 1M/s, final flush, probes not indexed | 824, 734 | 853, 720 | 798, 750 | 23 and 32 ms, 9 and 12 ms |

In the last row the probes' threads used 0.13 and 0.08 s in 52 s. The limits added 1.6 and 2.6 s to the gateways'
loops, and 2.3 and 2.8 s to the storage nodes', over about 5M rows and the warm-up.

## Wrong guesses

- **A table that does not fit can be dropped.** That left regions unjudged just after an explosion, which is when
  an operator sets a limit. Tables now halve into a sample of hashes, which never takes a known series for new.
- **One probe a second is free.** The first two rows lost 3 to 8% to it. A probe matches on every label, so it made
  each buffer index them all, and took the index's eight places from real queries. Probes now skip the index. The
  last row also counts the final flush, so it does not say how much that change gained by itself.

## Storing the known series (ba530db)

"Known series go on" held only for requests with no new series at all. A real Prometheus mixes them, repeats a 503 for
ever, and so stopped altogether: 15 s after a leak began, its one old series was 15.2 s behind. Now it is 0.8 s behind.

Leaders answer with a bit for each field, and the gateway takes those points out. A sample of hashes could count new
series but name only one in 2, 4 or 8 of them, and the others would have been stored. So a table that outgrows its memory
now becomes a Bloom filter, which halves by folding. Admitting as many of a request's new series as still fit was not
built: it would store some buckets of a histogram without the others.

## The rules in 0.9.0

0.10.0 passes fewer [spellings](bugs/spellings_of_imports_pass_limit.md) and fewer [rows of unread regions](bugs/unread_region_lifts_series_limit.md) than is said here.

These add to [the manual](../docs/limits.md).

An unnamed token is called `token-` and eight digits of its digest.

Over HTTP, call `GET` or `POST /admin/limits`, with `name` and any of `points_per_second`, `new_series_per_hour`, `max_age`, `max_future`, `priority` and `concurrent_queries`.

A limit holds for all gateways together, and the count of new series outlasts their restarts. Gateways that cannot reach each other each allow the whole limit.

### New series

A series is new if it has had no point for two days. For a write of older points, Skerry looks back to a day before the oldest.

Without a limit, `skerry limits` estimates new series from a small sample, and counts far too few where under a tenth of a token's points begin a series.
With a limit, the gateway asks the regions' leaders before each write. A write may then get 503 while a leader cannot yet tell, as in a failover of over 2 s. Some new series still pass uncounted:

- A few pass in a region with over 524,288 series, or when a node's lists of series outgrow a quarter of `--write-buffer`.
- Further spellings pass if their series was imported, or stored by 0.7.0 or another protocol.
- While a leader is missing or reads its files, each gateway passes up to a tenth of the limit.
- If the older files that a backlog needs cannot be read, or take over a minute, each gateway passes as many of its series as would fit if they were new. The rest get 503, and never 400. Raise the limit to let them in.
- If a leader cannot read a region's last two days within a second, its rows pass until it has, unless the token is already over its limit.
