Superseded in its rule and its deletes by [one rule that goes by timestamps](ha-pairs-by-timestamps.md).

# HA pairs are chosen when reading

[The first design](ha-pairs.md) had each gateway elect a replica, and answer 204 for the other's samples without storing them.
It had to guess, from memory, clocks and the shapes of batches, that the other copy existed. Independent tests showed sixteen ways in which
the guess was wrong. e830f3ce stores both copies, and removes the election, the agreement between gateways, the reserve, the fills and the horizon.

## The design

**A mark, not the label.** The gateway turns the replica label into a label with no name at the end of the key. The plan had been to keep
the label, and have storage nodes look up its name in the settings. The mark is simpler, because stored data then says for itself what is a copy:

- A later change or removal of `replica-label` cannot move a series to another region, or part a pair that is stored.
- No selector names the mark, so deletes, retention rules and pinned regions see the labels that they saw in 0.5.0, and take both copies unchanged.
- Its first byte is zero, so copies sort straight after their unmarked key, and a scan's batches of keys keep them together. A name such as U+10FFFF
  would not do: a label with a one-letter name can sort between.
- Its last byte is 0xFF, which UTF-8 never has, so one look clears an ordinary key.

The partitioner and the limit on new series hash the key without it. Flushes, merges and backups treat copies as ordinary series. Everything that reads goes through
`MergingCursor`, which gives copies one number, so PromQL, look-ups, exports, followers, dry runs and `restore --match` agree.

**A local rule.** "Follow a replica until it has a gap" has a state, which depends on where the query starts. Instead the order of replicas is fixed, and a later one's
point shows if it lies in a gap of those before it, judged only by the points within 32 minutes (`ReplicaChoice`). A scan that meets a mark opens again with its range that much wider.
Unmarked points, from 0.5.0 or an import, come first of all, so old series go on, and importing an export changes nothing.

**The upgrade.** A storage node of 0.5.0 would show copies as series, so marks wait for format level 3. Until then a new gateway takes the label off and stores both
replicas in the one series, which is what 0.5.0 did when unsure. An old gateway whose proposals go unanswered does the same. Controllers are upgraded before
gateways, so the controller still grants 0.5.0's permits for fills: without them an old gateway's takeover would lose its kept samples. `FillPermits` can go in the next release.

## Evidence

- All sixteen scripts hold unchanged, with and without their controls.
- `PairReadsTest` has the rule's cases, and checks on seeded data that any range, in parts or whole or latest only, shows the same points. `ReplicasTest` covers the marks,
  `SeriesLimitTest` the limit, and the simulator's `PairsTest` crashes and a split. `PairTest` runs two Prometheus servers.
- The new tests cannot be built on the old code. They were seen to fail with the choice turned off and the mark left in both hashes.
- A pair sent 66 scrapes through an upgrade from 0.5.0 on real processes, with takeovers and a gateway's rollback. None was missing. 21 of the 48 before finalizing
  showed twice, and none after. In the first run six more showed twice, since gateways learn of the level up to 5 s late.

## Cost

One run each on a busy machine: a pair with 2,000 counters and 240 scrapes of 15 s. Times are medians of 20 queries, and rough.

| | 0.5.0 | Now |
| --- | --- | --- |
| Points stored | 480,000 | 960,000 |
| Bytes that one log node wrote | 3.46 MB | 6.98 MB |
| Object store after a flush | 438 kB | 890 kB |
| `sum(x)` | 29 ms | 115 ms |
| `sum(rate(x[5m]))` | 22 ms | 94 ms |
| `sum(count_over_time(x[1h]))` | 25 ms | 92 ms |

Limits on points count both replicas. Scans without pairs pay one look at each selected key of a buffer, which was not measured.

## Under faults

8936e743 put a pair into the simulator's seeded runs and into the fault suite, in place of the election's own fault test. Both demand that each scrape that either replica had acknowledged shows, and
shows once. 500 new seeds passed, as did 35 scenarios of the suite with kills, freezes, cuts, stalls and power loss. The simulator's checker caught both bugs that were planted for it, one that shows
both copies and one that fills no gap of one scrape. It excuses one case: the second replica's newest scrape, while the first's next is not yet due. In both, a replica that comes back takes three scrapes at least,
since lone samples do not tell the interval.

An independent test found that this pair could catch none of three later bugs. Since b64c668e the excuse is gone, timestamps may be equal, each replica has queues that stall apart and may die in mid-scrape,
and a run fails if the pair had nothing acknowledged. Gauges, corrections and deletes are checked against `PairModel`.

Three checks had gone with the election, and 7de4e273 and 837f307b brought them back. `PairsTest` demands each of a pair's writes within 50 simulated ms beside a dead gateway, a cut between gateways or an isolated controller.
`PairTest` had dropped its checks of order and count after one late scrape. Its target now stamps samples by the second, so every second is checked, whatever the load.

`FillPermits` was looked at again, and stays for this release. It is all that is left of the election, and 0.5.0's gateways outlast the upgrade of the controllers.

## What is left

- Before an upgrade is finalized, [claims](bugs/pair_counted_twice_in_upgrade.md) now stand in for marks. Scrapes from while gateways of both releases ran [stay doubled](bugs/pair_counted_twice_by_old_gateway.md).
- With three or more copies of a series, a point's fate can depend on points up to twice the reach away. That matters only for polls many minutes apart.
- The expiry of a stretch can uncover the other replica's sample just after it. For deletes, see [their own note](bugs/pair_delete_uncovers_twin.md).
- Clocks that are over two intervals apart can still fake a reset [in an export or a subquery](bugs/pair_skew_lowers_raw_counter.md), and replicas that poll [days apart](bugs/pair_days_apart_counted_twice.md) count twice.
- Two vmagents were not tried.
