# One replica of an HA pair at a time

A `sum` over a pair doubled. The manual's `max without (replica)` was wrong too: a dead replica's last value won for
the whole lookback. The setting names only the replica label, so the hard part is to know which senders are a pair.
Nothing in a remote write says which labels are the sender's own.

## What is elected

Only the last option was built (681043a). The others were argued.

| Unit | Verdict |
| --- | --- |
| The token, or the whole cluster | Two pairs named `east-0`, `east-1`, `west-0` and `west-1` would keep one of four |
| A second setting that names the pair's label, as in Cortex | Simple, but a sender that lacks the label silently joins another pair |
| Each series, at its leader or in gateways | Exact. It costs a table of all series and a look-up for each sample |
| The labels that all rows of a request share | One replica's batch holds one target and the other's holds three, so they never meet, and both are stored |
| A sample of series as witnesses of each pair | Needs no names, but small batches hold no witness, and pairs must be merged across gateways |
| **A target (`job`, `instance`), and the labels that its rows in a request share** | Those are the target's and the sender's labels, whatever else is in the batch. A few rows may share more, so a superset counts as the same pair |

The weak spot is a pair that has no label of its own beside one that has, both with the same target. `cluster` and `db`
count as a part of the target to make that rare.

## By whose clock

A timeout on arrivals fails in an outage of the store: both replicas' requests hang in turn, each change of the elected
one drops the other's backlog, and most of the outage is lost. So terms are stretches of the samples' own time, and a
backlog is judged as it would have been when fresh. That also makes the state mergeable in any order, so gateways need
no agreement and no controller: they send each other what changed.

A fixed timeout must be longer than the scrape interval, which nobody tells us. Waiting for the standby's second
timestamp adapts to it. The 12 s on top is for Prometheus' queue, which holds a sample for up to 5 s.

## Runs

Four Prometheus 2.42 servers in two pairs, both named `a` and `b` and differing in a label `dc`, scraped the same three
targets every 15 s with default queues. A proxy spread their requests over three gateways. The controller was paused,
and 5 s later one elected server was killed. `sum by (dc)` was read every second for 130 s.

| | Result |
| --- | --- |
| Sums | 9,900 for both pairs at every read |
| The other pair | No change of replica, and no gap |
| Gaps of the 900 series of one metric | 15.7, 22.6 and 25.1 s by target, but **30.7 s** for 50 |

Those 50 were the unsent end of the dead server's last scrape. The standby's copy had been dropped by then; only holding
every standby scrape back for an interval would save them.

The cost is paid only while the label is set. In CPU time on one thread of a loaded 32-core machine, for 5,000 samples
with six labels:

| ns a sample | Parsing | Electing, and taking the label off | A standby's request |
| --- | --: | --: | --: |
| One target, a row for each sample | 310 | 131 | 88 |
| 500 targets, ten samples to a row | 182 | 39 | 23 |

Each target is elected once a request. The rest is a walk over each row's labels, and a second hash of its key. Doing
both inside each parser would save about half, at the price of an edit in three hot loops.
