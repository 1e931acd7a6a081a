# The result cache: on the storage node, by region and step

## The problem

In 0.6.0 a year of 1,000 meters took 351 ms each time that it was asked. Thirty people with four such panels over 5,000 meters waited a median of 60 s.
VictoriaMetrics answers them from a cache, but empties it for any point over five minutes old, and meters send those all day. Ours must also hold every
acknowledged write.

## Where it lives

Only the first was built. The others were weighed on paper, against Tidewire's 12,000 regions, 150 nodes and ten moves a second.

| Place | A correction costs | A move costs | Asked again |
| --- | --- | --- | --- |
| **A node, for each region** | One step of one region | One region's year | Each node merges its 80 regions, and the gateway 150 nodes |
| A node, for all its regions | One step of 80 regions | Two nodes' years. A node's regions change every 7 s, so it would never hit | The gateway merges 150 nodes |
| The gateway, with versions asked of the nodes | One step of all 12,000 regions. With a late point somewhere for most days, that is most of the year | Nothing, if versions outlive moves | One round to all nodes, which name 12,000 versions |

Any right answer needs a round to every node, so a gateway's cache saves only the merging and the bytes. On the node, a cached result is checked against the very snapshot
that an uncached read would use. So confirmation, followers, failovers, splits, restores and forced recoveries need no thought: a version belongs to one copy of a region in one
process, and compares with no other. Nothing is stored, and all gateways share the work.

The price is that the gateway's share of a query is done each time. For the fleet's sum by the hour, 150 nodes send 280 kB each, or 42 MB. That was not run, and may miss 100 ms; by the day it is 1.8 MB.
A moved region is read again, from cold files. At ten moves a second, a board that is refreshed every 30 s would so read 2.5% of the fleet, and wait for the slowest of those regions.

## What has changed

[The design of level 4](formats-of-level-4.md) made a version from the serials of the files that overlap a time, and the log's sequence if a buffer does. That is right but too coarse. One late point
stretches a buffer over months, so every live write would discard them. A merge would discard its month, though it changes nothing.

Instead the region is told. `RegionChanges` hears of rows, tombstones and cutoffs, and adds their times to the newest *version* that anybody holds. A snapshot holds one, and so does a cached result.
When a version's last holder goes, its times pass to the version before. So two versions differ by just what lies between them, and a region with no holder does no work for a write.
A version keeps under 64 ranges, and joins the closer half when it has more.

| Also considered | Why not |
| --- | --- |
| A log of fixed length, whose old entries merge | An import's entry would merge with later ones, and discard the year once more each time |
| A fixed number of time ranges, each with its last write | Old corrections use them all up, and the live edge is then weeks wide |
| Asking the buffer which rows of the query's own series are new | Exact by series, but the buffer is gone after a flush |

So invalidation does not go by series. A meter's backlog also discards those hours of a substation's panel in the same region, and a delete that names no site discards its times everywhere.

A cached result may be newer than the reader's snapshot. The difference is taken either way, so a region is still read as of one moment.

**Pairs and rollups.** A replica's sample decides which others show for an hour around it. Widening every change by an hour would leave nothing of an hour's panel, so a result remembers whether its scan met
copies, and only then is widened. Rollups are copies too. The first version missed that raw points in a reopened time can replace a whole bucket; a reading of that code found it, and the simulator had not.

## Which steps are the same

The key is the region and a fragment's *shape*: its coded task, with each grid reduced to its step and phase. It has the selectors as the token's `db` has narrowed them, and the lookback. The shape only finds candidates. Both tasks are then
cut to the steps that they share, and must be equal byte for byte, which covers `time()`, `@ end()` and whatever is added later. Missing steps become a smaller task of the same kind, so there is no second evaluator.

A subquery that joins several metrics is not cached, since it can fail for what lies between two of its windows.

Results that were asked for only once can push those that were asked again out of half the cache at most. A query keeps only as many regions as fit in half, since it would otherwise push out its own first regions and never hit.

## Identical queries

Giving a later query the answer of one in flight would lose the writes in between. Having it wait for the next round at the gateway is right, but joins nothing across gateways, and needs shared budgets and deadlines.
So a scan waits on the node until the identical one has filled the cache, and then takes its own snapshots. It waits only for its own token and rank, and not for a scan whose gateway has stopped reading.

## Measured

All on cores of their own, on a machine that was busy otherwise. The history has 1,000 meters, 245M points, 24 regions and three storage nodes.

`tools/bench/history warm`, at 5e73e1ae on four cores. One run, in median and slowest milliseconds. No value was wrong.

| The year of | No cache | Again | After a correction |
| --- | --: | --: | --: |
| The fleet by zone, daily | 197, 243 | 10, 15 | 15, 39 |
| The fleet, hourly | 287, 336 | 15, 23 | 18, 24 |
| A site, hourly | 41, 113 | 10, 13 | 11, 13 |
| A meter, hourly | 15, 29 | 11, 20 | 10, 14 |

[Later runs](figures-of-0.8.0.md#years-of-history) have the same at 3G points.

`tools/bench/year-boards`, three runs, in median milliseconds. Asking for the first time, which fills the cache, took a median of 8% longer than going without.

| Asked again | No cache | Cached |
| --- | --: | --: |
| The year's peak, by a subquery that ends now | 209 to 234 | 11 to 13 |
| The top ten, daily | 153 to 168 | 20 to 24 |
| The 95th percentile, every 6 h | 191 to 221 | 49 to 52 |

The last two miss 20 ms. Picks are ranked again as regions merge, and the gateway gets and sorts every value of a quantile.

`tools/bench/year-boards` has thirty people refresh four panels of [1,000 meters' history](../docs/benchmarks.md#years-of-history) every 30 s, beside live and late writes. In one run on six cores a refresh took a median of 29 ms
and the cluster 0.4 cores, against 1.5 s and 2.0 cores without the cache. When all opened the board at once, the last had it after 0.7 s, against 14 s.

### Tidewire's day, and what is worth keeping

The wrong guess was that keeping every result is harmless. `tools/bench/day bin/skerry 0.04` on four cores, beside runs with `--result-cache 0`, in M points per CPU-second:

| Kept | With the cache | Without | GiB resident, with and without |
| --- | --- | --- | --- |
| Everything (the two runs had different seeds) | 0.148 | 0.171 | 5.4, 3.1 |
| Results with at most 4 bytes of values for each point read | 0.118, 0.127 | 0.151, 0.153 | 5.8 to 6.1, 3.1 |
| The same, once nodes pinned only the regions that can match | 0.168 | 0.178 | 2.9, 3.0 |
| **Results with at most 4 bytes in all for each point read** | 0.179, 0.185, 0.165 | 0.153, 0.185, 0.145 | 2.9 to 3.0 for both |

The second row came from another guess, that large rows were to blame. A profile then showed 40,000 *empty* results on a node, one for each region that a device's or a zone's panel had asked. A sixth of its samples
walked past their versions. So an entry's fixed 2 kB count too. Each day of a range counts as 512 points, so that a year in which a region has nothing is still kept.

The last row shows no cost, but no gain either: runs without the cache differ as much among themselves. That benchmark has only minutes of history, so its panels have little to gain. With six hours of it, 25 devices to a site and a point every 5 s, refreshing eight such panels took the storage node 17 to 20 ms of CPU in place of 100 to 110
for a zone of 12 sites, and 9 to 10 in place of 13 to 14 for one site.

## Checks

`ResultCacheTest` compares random queries with and without the cache, while panels move and points are written. In the simulator, two reads would see different moments, so each panel goes in one task with a twin that has
a matcher of its own. Five planted bugs, `cache-misses-*`, are caught: a late row, a delete and retention within three seeds that remove points, a pair's neighbours in 22 seeds of chaos, and a follower's skipped entries in 114.

One mistake got past both. A quantile's members left the cache one to a partial, each with its labels, which is the same answer in more of the gateway's memory.
