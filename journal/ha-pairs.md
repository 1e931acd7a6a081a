# One replica of an HA pair at a time

This design was [replaced](ha-pairs-at-read-time.md) in 0.6.0.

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
no leader: they send each other what changed. That this was not enough is [below](#both-copies-lost).

A fixed timeout must be longer than the scrape interval, which nobody tells us. Waiting for the standby's second
timestamp adapts to it. The 12 s on top is for Prometheus' queue, which holds a sample for up to 5 s.

## The first runs

Four Prometheus 2.42 servers in two pairs, both named `a` and `b` and differing in a label `dc`, scraped the same three
targets every 15 s with default queues. A proxy spread their requests over three gateways. The controller was paused,
and 5 s later one elected server was killed. `sum by (dc)` was read every second for 130 s.

| | Result |
| --- | --- |
| Sums | 9,900 for both pairs at every read |
| The other pair | No change of replica, and no gap |
| Gaps of the 900 series of one metric | 15.7, 22.6 and 25.1 s by target, but **30.7 s** for 50 |

Those 50 were the unsent end of the dead server's last scrape. The standby's copy had been dropped by then, which is why there is now a [reserve](#the-gap).

The cost is paid only while the label is set. Before rounds and the reserve, in CPU time on one thread of a loaded 32-core machine, for 5,000 samples
with six labels:

| ns a sample | Parsing | Electing, and taking the label off | A standby's request |
| --- | --: | --: | --: |
| One target, a row for each sample | 310 | 131 | 88 |
| 500 targets, ten samples to a row | 182 | 39 | 23 |

Each target is elected once a request. The rest is a walk over each row's labels, and a second hash of its key. Doing
both inside each parser would save about half, at the price of an edit in three hot loops.

## Both copies lost

Prometheus spreads a target's series over shards, and a balancer spreads the shards over gateways. Take two gateways that cannot reach each other. One gets the first
shard of `a` and the second of `b`, and the other gets the rest. Each elects the replica whose first shard it sees, neither ever sees a reason to change, and the second
shard is dropped from both replicas with a 204, for as long as the cut lasts. A test showed that.

Only the last option was built (953d6247).

| Option | Verdict |
| --- | --- |
| Rank the replicas, and never drop the first | Needs no messages, and the proof is one line. But after every outage of the store, whatever the second delivered first is stored twice |
| Drop only while a majority of gateways is heard | With two gateways, one death doubles every point until it is back. Gateways that are replaced under new names soon outnumber the live ones |
| Drop only while all were heard in the last seconds | Leaves those seconds open, and the race between two connected gateways |
| Elect in the controller | Puts it on the write path |
| **Answer a write that dropped something after a round with every live gateway** | One round trip, after the write. No rows wait for it, only the answer |

In a round each gateway merges the proposer's elections and answers with its own. Of two gateways that drop each other's replica, one has therefore heard of the other before it
answers, and says 504. It is enough that one of the two asks the other, so a gateway that the controller calls down need not be waited for: it still waits for the rest, in vain,
and after 4 s stores both copies. The controller is asked only while a gateway is silent.

A round alone does not stop a *later* election from dropping the copy for which an earlier one dropped the other. So a term also records how far samples were judged under
it, and its replica is stored up to there whatever comes next. Working that out showed two more ways to lose both copies, with no cut at all:

- The first term reached 12 s back, to save a duplicate. After a gateway's restart that covered a sample whose other copy was already gone. It now begins at its first sample.
- A Prometheus that restarts does not send what it missed. If it was the elected one and came back first after an outage, the other's whole backlog fell in its term. A jump of
  2 minutes now leaves a stretch in which anyone is stored. A shorter hole is still not filled.

`PairFaultsTest` sends six shards through three gateways with random cuts, delays and losses; 1,000 seeds lost no sample. On real processes, with one gateway and the controller paused,
the standby got one 504 after 4.2 s, and both copies were stored until the controller was back.

## What a pair is owed

Mimir's tracker keeps the elected replica in a durable store, and fails over after 30 s without a request. So its users expect a gap of that order at a failover, none from a restart of
the receivers, and no stretch that is counted twice. That is from memory of its manual, and was not run.

### Elections that are lost

After a restart of every gateway, the first sender was elected from its oldest sample on. If that was a lagging shard of the standby, the samples that its other shards had already lost were now dropped from the
other replica too. With shards five minutes apart, a test lost 20 of a series' 21 samples. A full table that forgot a target did the same, though its comment denied it.

Only the last option was built.

| Option | Verdict |
| --- | --- |
| Store the elections | Hundreds of bytes for each target, and how far each has judged changes with every scrape |
| Drop nothing from before the gateway's start | Stores the whole backlog of every outage twice |
| Begin the first term at such a time | A wrong clock would then put off takeovers, on every gateway that merged it |
| **One note in the store, 10 s ahead of the latest sample left out. A new election stores anyone up to it, or to the gateway's start if that is sooner** | A GET and a PUT every 5 s for each gateway at most. A merge takes the lower bound, so a rolling restart doubles nothing for long |

No answer waits for the note. If it did, every outage of the store would stop a pair's writes, or double them. So a note is stale if the gateways stop during such an outage.
Nor does it help a gateway that was called down, kept its old election, and outlives all that knew the new one. Nor, by reading, one that starts with its clock behind, since its start is then the sooner time. Each takes two faults, and costs at most the distance between the standby's shards.

### A silent gateway

A gateway that hears neither a peer nor the controller cannot tell whether they are dead or it is cut off. If it is cut off, the others have called it down, and may have elected the other replica and be dropping this one's.
If they are dead, nobody else judges. It sees the same in both cases, so it must do one of three things in both.

| It | Costs |
| --- | --- |
| Goes on under the last agreed election | Both copies, for as long as a cut lasts |
| Refuses what it would leave out | Each replica is elected for some targets, so both queues stop. One dead machine with the only controller and a gateway would blind all monitoring |
| **Stores both** | Sums over time double meanwhile. Every stored sample is one that was sent |

So that stays. The death of a gateway alone never causes it. A cut between two gateways that both reach the controller does, and could be bridged through the controller; that was not built.

## The gap

When the standby's sample comes just after the elected replica's is due, nothing can tell whether that one is late or lost. To drop it risks a gap of two intervals and the
offset between the replicas, and to store it doubles points in health. Only waiting decides, so the choice was who waits.

| Who waits | Verdict |
| --- | --- |
| The sender, by 503 | A healthy standby would log errors for ever. With each replica elected for some targets, they would wait for each other |
| The request | One batch in 20 s for each shard |
| **The rows, in the gateway's memory** | They are written at a takeover. If they are lost, the gap is what it was before |

The reserve keeps a sample until the elected replica is 6 s past it. With no overlap, the series missing from a last scrape would have a gap of just under 30 s at worst; with
it, 24 s, for up to two extra samples at a takeover.

Each run had four pairs of Prometheus 2.42, scraping three targets of 1,500 series every 15 s with `max_samples_per_send: 2000`, through a proxy that took three gateways in
turn. The elected server of each pair was killed, some at fixed seconds and some right after a request, which cuts a scrape in two. The gap is the longest between two stored
samples of any of a pair's 4,500 series. The offsets between replicas were Prometheus' own.

| Run | Killed at | Longest gap of each pair, s |
| --- | --- | --- |
| Before | 0, 5, 10 s, a request | 25.1, 23.9, 29.2, **33.2** |
| With the reserve | 0, 5, 10 s, a request | 15.0, 19.5, 15.0, 15.0 |
| The same | 3, 8 s, a request, a request | 15.0, 15.0, 20.6, 15.0 |
| The same | 6, 13 s, a request, a request | 15.0, 15.0, 15.0, 15.0 |
| A gateway killed 8 s before the first | 2, 7, 12 s, a request | 15.0, 15.0, 15.0, 15.0 |
| A gateway paused, likewise | 1, 4, 14 s, a request | 23.0, 15.0, 15.0, 15.0 |

`sum by (cluster)` was right at each of about 240 reads a run. Every write got 204, the slowest in 0.77 s; the proxy stopped using a gateway once it was killed or paused. The takeover
itself comes no sooner than before, so a live query still sees the last values for two or three intervals.

The same was run again with the note and the permits below: four pairs, three gateways, and all processes on four cores.

| Run | Longest gap of each pair, s | Most extra samples in a series |
| --- | --- | --- |
| Killed at 0, 5, 10 s, a request | 15.0, 15.0, 15.2, 15.0 | 2 |
| Killed at 3, 8, 13 s, a request | 15.0, 15.0, 15.0, 15.0 | 2 |
| No server killed, but every gateway, for 40 s | 15.0, 15.0, 21.5, 15.0 | 5 |
| The same for 150 s | 15.0, 15.0, 15.0, 15.0 | 4 |

The sums were right at all 236 reads. After the longer outage the extra samples lay at its two ends, where the replicas' backlogs overtook each other, and not in between.

## Fills and deletes

A delete covers the writes that were acknowledged before it, and the reserve's were. Emptying the reserve on news of a delete left two ways round, and `FillOrderTest` showed both: a *fill*, as the
write of kept samples is called, that was already on its way, and one from a gateway that had not yet had the news. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Each fill names the last delete that it knew, and leaders refuse it after a later one | Exact, with no wait. But a part mixes many writes, so it needs its own cuts, and a new case in every leader's intake |
| A delete asks every gateway, and waits 30 s for a silent one | Any dead gateway would delay every delete until it is forgotten |
| **A fill takes a permit from the controller, which records no delete while one is open** | A delete waits only for a fill that is really under way. A fill needs the store, and waits in memory until it is back |

A permit lapses after 30 s, and its fill's deadlines count from before it was asked for, so the [rule for late writes](late-writes.md) covers a gateway that dies. A deposed controller can give none, since it first checks its claim
on the settings. One setting says whether there were permits lately, and only then does the next controller wait.
