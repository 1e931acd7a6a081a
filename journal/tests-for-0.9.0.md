# Independent tests for 0.9.0

Each section is by a test that had no part in the code. The stated limits have [their own verdicts](limits-without-a-fix.md#an-independent-check).

## The simulator's spills

`SpillFaults` now lifts holds when its faults end, as an operator would. Seed 7111102 had cut the power of four leaders of one region in a row, which rightly held it for two minutes.
Someone who did not write the change read it. The faults, the limits and every check of safety are the same. It is weaker in one way: this scenario no longer shows that a held region comes back by itself.

The same reader judged the changes to `SeriesLimitTest`, `NewTopicTest` and the scenario `STORE_OUTAGE`. Each gets its premise back, and keeps its assertions.

## Two system tests

`RollupsTest` failed once, in a run from 04:58 to 05:01. All 62 steps that differed lay in the one hour that passed from buckets of 15 minutes to hourly ones at 05:00. So the test assumes that it does not cross an hour. It is unchanged, and needs periods that it counts from its own start.

`ConsoleTest` fills a region while the store is away, and waits until it is called hot. Its text was one letter repeated, which now shrinks to nothing in a local file, so the text is random. That was not enough: a region is slowed at 40% of the buffer, and called hot only at 50%. One request of 12 MB now takes it there. Nobody else has checked that change.

## Writes and OTLP

These ran once each on real processes, at 1adf35a2 and after the fixes.

| Tried | Result |
| --- | --- |
| Lines in s, ms and µs without `precision`; JSON lines with two values | Refused, with the remedy, and the good lines beside them were kept. Minutes and hours are too small to be told from examples, and still land in 1970 |
| 3 to 20,000 untimed lines of a series | All were counted by a query, and came back from an exact export. Past 1,000, the import of a plain export is refused |
| 16 senders of untimed lines through two gateways, with three moves | 1,643,466 of 1,643,466 points, and each sender's in order |
| Command lines on a resource, a scope and a point | Not in the store, the nodes' directories or their logs. A `read` token got the digest's key from none of 18 paths |
| Deltas, `target_info`, deletes, retention, a pair, an export and a restore with exact names | Right. A restored cluster has another key for command lines, so such processes begin new series. The manual now says so |
| Fifteen expressions with `__type__` and `__unit__` | Joins were right. Beside 0.8.0, at either the gateway or the storage nodes, a join gives what 0.8.0 gave |
| Pieces into storage nodes of 0.8.0, through a move and through a kill | Every bucket once. The split was refused, as the region had one partition key |
| The switch of names around an upgrade | Refused until the finalize, and the series went on |
| Histograms by the thousand into one region | **Three bugs**, one of which ended the gateway. [All are fixed](otlp-names-as-sent.md#what-a-test-on-real-processes-found) |

`WriteInPiecesTest` also passed once at 25 MB, where pieces are held back, through its split, move, power loss and 504. Rollups and erasures were not crossed with these.

| Changed test | Verdict |
| --- | --- |
| `LocalCluster.write`, `RemovalScopeTest`, `ArgumentsTest` | They send `precision=ns`, as the change intends. Their checks are the same |
| `OtlpTest`, `InAndOutTest`, `ClashingNamesTest`, `ExpiryTest`, `ArrivalTimesTest` | They follow the exact names, the id that deltas need, or a new signature |
| `RegionShareTest`, `DecodedCostTest` | OTLP's 413 became a stored write, as intended, and JSON lines keep it. **Weaker:** no test had replicas that count together towards it. `DecodedCostTest` now has |
| `ParserFuzzTest` | **Weaker:** it had stopped fuzzing Prometheus' names. It runs both namings again |
| `WritePiecesTest` | Its sizes shrank with the limit that the rows carry, and its checks are the same |
| `known_otlp_resources_share_series` | Its half on types is a stated limit, and it gained two cases |
| `otlp_deltas_of_one_step_overwrite` | As strict: a refusal must name the remedy, what got 200 must add up, and the control must store both |
| `otlp_infinite_bound_reported_lost`, `delta_histogram_named_as_counter` | They only gained an instance id |
| `otlp_resource_multiplies_into_413` | Stricter. It now sends a default batch, and again past a token's limit |

## Bills, flattened rollups and woken nodes

A calculation from local dates was compared with real processes. It had 90 meters and about 110,000 readings, with gaps of up to 400 days, estimates, restarts of the register, changes of site and HA pairs.
Ten expressions were asked by month, and by day around both of Berlin's changes of the clocks, with the cache and without. The crossings ran after the fixes to the anchors' search.

| Tried | Result |
| --- | --- |
| Those bills after late points far back, a move, a split, deletes, a store outage, rollups, expiry and a whole restore | 149,450 values, all right. The first run differed after the expiry, since the calculation took the cutoff for a full hour. In the outage the nodes had their files |
| A node-by-node upgrade from the real 0.8.0, in Santiago's time | The same answers from both gateways at each of eight steps, with `smoothed` refused. 17,094 values were right after the finalize |
| A dense series before a gap; a fleet of new meters; a series from before and after the replica label | **Three bugs**, all [fixed](bills.md#the-reading-that-a-bill-starts-from). Many dead meters were not tried, but by reading a series with no point in the scan is never sought |
| A register that wraps, and a meter that moves, under the plain recipe | **Wrong, with no error:** −99,690 and 270 kWh for 310. A [known issue](bills.md#a-register-that-starts-again) |
| `increase(…[1d] anchored)` of a counter that restarts, and of a skewed pair | Answered, and the same from rollups. The only such query in 0.8.0's manual is the bill |
| `smoothed` over cut buckets, at three steps | The windows add up to the register's rise, and the answer warns |
| Exports in each format, inside a bucket, and after the period was lengthened | Refused |
| `restore --match` with a matcher on the replica label | **It flattened rollups with no error.** [Fixed](flattened-rollups.md) |
| URLs of 1 MiB, dripped and whole | [Bounded](long-variables.md). 240 queries that each listed 40,000 sites got 200 |
| Writes beside a slow store | Their 503s are [no regression](woken-storage-nodes.md#writes-beside-a-slow-store). No suspension was staged again |

| Changed test | Verdict |
| --- | --- |
| `RollupModelTest` | Its anchor may be of any age, as intended. The comparison is the same |
| `AnswersTest` | It follows the rounding of durations, and now checks both sides of half a millisecond |
| `LimitRequests`, `LimitsTest` | They follow the URL's new limit and `smoothed`, and gained cases |
| `RollupsTest`, `LocalCluster.export`, `restore_match_refused_beside_rollups` | They ask for last points, which is what they got before. `FlattenedRollupsTest` has the default |
| `CachedReadsTest` | Its cluster moved to `PairedCluster`, with the same seeds, panels and threshold |
| `SuspensionTest` | It only gained cases. This check then removed the two for nodes that tell no clock, with their branch, since every node of 0.8.0 tells it |
| `bill_adds_whole_register`, `monthly_bills_lose_energy_in_gap`, `previous_month_is_not_a_month` | Stricter: a warning no longer excuses a wrong figure |
| `moved_meter_loses_energy` | The same figure, from the new recipe. Its case under the plain recipe is now in `plain_bill_misses_changed_meter` |
| `copy_flattens_rollups` | It takes a refusal, as intended, if that names the remedy and leaves nothing. It now judges the restore too |
| `chained_variable_gets_414`, `stable_promql_refused` | Unchanged, and they hold with and without `--control` |

## The upgrade and the rank

A script had real processes fill 25 series of three fields with random pairs, corrections and deletes, by replica too. Their timestamps were equal, 2 s apart, across midnight, or days apart. It compared about 800 series of exports and PromQL at each stage.
After the finalize a model of its own judged each copy, and the joined series wherever timestamps alone cannot hide a sample.

| Stage | Runs | Result |
| --- | --: | --- |
| Mixed releases, writes to them through moves, going back by a crash, all nodes new | 3 | The same |
| The finalize with no fault, or with a storage node or the controller killed. Two of these, and the writes after them, were made while the store took no files | 3 | The same, and as the model has it |
| From 0.7.0, and then deletes, purges and rollups; the backup of 0.8.0 restored whole, finalized and settled | 1 | The same |
| `restore --match` of four stages' backups into a new cluster | 1 | The same, after the fixes |
| Exact exports of those stages into a new cluster | 1 | The same from the finalize on. Earlier ones [gain points without the label](../docs/known-issues.md) |

The first two runs ended early, by mistakes in the script. None killed a gateway in the finalize, had followers, or split a region after it. `RankTest` has the last two, and passed seeds 0 to 40 after the fixes.
Reading the code and directed cases found [four faults](rank-of-copies.md#what-an-independent-test-found), which are fixed. An upgraded cluster with a label and no interval keeps its hour, and needs an interval for another label.

`UpgradedAnswersTest` ran once, with seed 2 and a planted bug: the settlement voided only what had surely lost. It passed every stage before the finalize, and failed at the first check after it.

| Changed test | Verdict |
| --- | --- |
| `TableLifeTest`'s log of level 4, removed | **Weaker,** since such logs must still open. It is back, on a log that 0.8.0's code wrote at that level |
| `StoredSpellingsTest` | **Weaker:** its file of level 4 had gained spellings. It now reads a saved one |
| `RankTest`'s restore | It left out the copy without the label, and so missed the second fault. It now compares all three |
| `TableTest`'s second copy | As strict. Its successor loses the single copy, and needs no write |
| `SavedClusterTest` | Follows the intended changes, and has three more clusters. Pairs are read from a plain export, so their spellings go unchecked. The finalize that died halfway is tried on another request |
| The ten scripts `*_before_finalize` | Only their words changed. They start from 0.8.0, so they no longer reach level 4. Three new ones cover what that level stored |
| Cases removed from `ExactLinesTest`, `GatewayNodeTest`, `SeriesCensusTest`, `JsonLinesTest`, `LineProtocolTest` and `PairReadsTest` | Each tested a writer or a peer of level 4, which is gone |
| `PairReadsTest`, `PairsTest`, `ExportOrderTest` | The cases of the old order run at level 5, with their assertions unchanged |
| `PairToolsTest`, `PairCopiesTest`, `BackupScanTest`, `RestoredDeletesTest`, and the tests that gained an interval | Follow the intended changes, and are as strict |
| `late_replica_cannot_rewrite`, `pair_correction_never_shows`, `pair_rare_polls_counted_twice` | Follow the rank and the refusal. The last no longer passes on a warning |
| `pair_skew_lowers_raw_counter` | It no longer forbids a fall in a plain export, which is a stated limit. Its bound on the rate is tighter |

## Spilled files

These ran on real processes at 1454ea01 or 212bcc59, once each, with MinIO behind a proxy that refuses, slows or misreports uploads. Every value was the id of its write. No point was lost, and no answer was wrong.

| Tried | Result |
| --- | --- |
| Four random runs of 13 rounds in all: corrections, pairs, two spellings and new tables, through moves, kills, SIGTERM, frozen leaders, splits, deletes, and files that were removed, altered or swapped | Every read of a leader was right. Twice a follower was over 1.5 s behind after a file was harmed. In a run of its own, one never went back or showed a gap |
| Purges after a crash, after a move, and under a follower's slow export | The value was on no storage node's disk. **Two bugs, both fixed:** a purge cut the reads of regions that its delete never reached, and, by reading, it spared a follower's file from both sides of the delete's checkpoint |
| Beside 0.8.0, going back with files on the disk, and a finalize while files waited | Right. 0.8.0 read the merged files, and deleted what was left on the disk |
| A backup and `/admin/flush` that wait for uploads while a file is lost, and a restore | Neither answered early, and the restored cluster had every point |
| Retention with a rollup rule, and a longer period with back-fill | Right. No bucket was written in so short a run, so only the simulator crosses those |
| `--spill 2MiB`; a disk of 4 MiB | Writes got 503, and were taken again within 4 s of the store's return. The 503 blames the region's share of memory, and `/admin/problems` names neither the store nor the disk |
| 400 files in one region, 240 MB | An export took 0.24 s, the first after a failover 6.1 s, and the upload 3.7 s |
| Rest | Write memory and spilled bytes returned to 0, and open files to within a dozen. A restarted node keeps its old files until it first uses or sweeps its cache |
| A calm minute | 168 PUTs of regions' objects and manifests, against 165 in 0.8.0, with 43 data files each. With the rest, 207 against 215 |

A disk that lost files twice within a minute got none for the next minute, as designed. With uploads failing too, that refused writes, and one read waited 55 s.

Of over 680 new seeds of `SPILLS`, one failed. Its power cuts had a region [held](../docs/controller.md#held-regions) for two minutes, rightly, and the run waited for one. The scenario now lifts holds when its faults end. Both planted bugs were caught, within 14 runs.

| Changed test | Verdict |
| --- | --- |
| `MemoryTest`, `FloodNeighboursTest`, two cases of `MoveTest`, `AlertsFireTest`, `PromiseCheck`, `light_writers_first_request_refused` | They get no or a small `--spill`, so that memory still fills. Their checks are the same |
| `MemoryBoundTest` | The same, with an even load. Its bounds are the same, but it no longer has an uneven one |
| `OutageScenarios` | As strict in the suite's own clusters. With the default `--spill`, as after an upgrade, it ends at 16 MiB of files and meets no refusal |
| `Rig`, `Sender` | `assertWhole` counts local files with the buffers, and padding no longer compresses. As strict |
| `TableTest`, `LargeEntryTest`, `PurgeTest`, `TableMemoryTest`, `HungCacheDiskTest`, `LateFetchTest`, six planted bugs | They follow new signatures, by reading |
| Three scripts on shuffled writes | They wait 15 s and not 90 if no write was refused. `closed_region_refuses_shuffled_writes` still fails on 0.8.0, and holds now |
| The planted `damaged-spill-uploaded`, removed | With that bug, two cases of `SpillTest` fail |

## Deletes, purges and restores

Each ran once on real processes.

| Tried | Result |
| --- | --- |
| The real 15 minutes on MinIO. A proxy answered 285 uploads with a bare 502 while files spilled, and delivered each 880 s later. A move, a split and takeovers came between | `purged` came 902 s after the last doubt, with clean disks. **Six of the parent's objects were back in the bucket.** [Fixed](uploads-in-doubt.md#late-manifests), and none was left in a run with a window of 80 s |
| A second restore with `--erasures-from` a cluster that `--keep-deletes` had made | **Found by reading, and seen in a unit test:** the deletes that it had inherited were passed over, so their points came back with no question. Fixed |
| `--keep-deletes` with `--undo-erasure`, in the same way | **The undone delete stayed in the new audit,** where the next purge would make an erasure of it. Fixed |
| 126 seeded steps against a model: new and repeated deletes of plain, paired, rolled-up, text and twice-spelled series, through two gateways, with rewrites, moves, splits and kills | Every status and every point was right, and no refusal was needless |
| Its three backups restored whole, and one with `--match --keep-deletes`. Points had been written after deletes, and after repeats that had left the settings' list | Right, before and after a purge |
| 96 such steps with a purge, unfinalized, with two log nodes and a storage node of 0.8.0, and a backup and request ids from 0.8.0 | Right. InfluxDB's deletes got the documented 503 |
| Deletes while a region's file is missing | One by name gets 503 after 15 s, and its remedy works. Other regions are not held up. A repeat got 503 **without saying that the first had taken effect,** and now names that and a remedy |

An upload of the settings can land late too, with a delete's selectors. No purge waits for that, but the controller deletes replaced versions every 10 s.

| Changed test | Verdict |
| --- | --- |
| `LateUploadsTest`, for the polling in `PurgeTest`, `ErasureTest` and `ErasedLabelTest` | Follows the design, but **weaker:** it looked only at data files and manifests, and replayed no child's upload. It now checks every place but a forgotten node's disk. Of its 24 cases, 11 fail without the wait, 2 without the sweep of a leader's own epoch, 6 if a crash counts as clean, and 5 if a forgotten node is not awaited |
| `ErasureBacklogTest` | Intended. Fifteen bytes is the most that the coding can take, a key of 10 and an hour of 3 with two tags, so the bound has no slack and the first was a slip. All else keeps its 40 kB. The old claim that nothing grows is gone: the settings gain up to 1 MB, which a node also reads each second while topic 0 cannot confirm them. That was not timed |
| `S3FaultsTest` | Intended, since a service that has answered applies nothing later. Proxies' pages of HTML and text are now tested too |
| `LateChangesTest`, `RequestIdsTest`, `RemovalLimitsTest`, `PairsTest`, and the simulator's `Remover` | They follow the 409. The first is stricter, as it covers a silent connection |
| `PairToolsTest`, `PairCopiesTest`, `BackupCareTest`, `MatchRestoreTest`, `RollupsTest` | They give an id, `--undo-deletes` or whole buckets, and check the same |
| `DeleteRefusalsTest` | All five cases fail with the three refusals taken out |
| `LaterDeletesTest` | It wrote nothing after a delete, so it could not see a restore take too much. Now it does. Both cases fail with the keeping and the stop on doubts taken out |
| `late_put_stays_after_purge` | **Weaker:** any failure of the purge passed. It must now name the upload |
| `restore_undoes_later_delete` | It moved from `--match`, where undoing is the purpose, to a whole restore, and checks both options |
| The other adapted scripts | They follow a refusal's remedy or name an option. `delete_misses_rolled_up_bucket` is stricter |

Four planted bugs no longer applied. They are renewed, and were caught with five others on deletes and purges, each within 28 runs.

## Failures of the first full run

| Test | Cause | Change |
| --- | --- | --- |
| `ErasureTest.aDeleteNeitherFlushesNorWaitsForASibling` | **A bug.** A child's manifest landed after the sweep's first listing, and so was not hastened. Its tombstone kept both children waiting for a shared file until the deletion delay was over | The sweep now takes in such manifests, and the test is unchanged. From reading, one that lands after its own region's sweep has ended can still hold up a sibling's |
| `SeriesLimitTest.readsOfOldFilesThatFailedQuicklyFreeNoRowsDuringTheNext` | The limit is as in 0.8.0: each gateway counts doubtful series for itself. The test needed the first gateway to win a race, and passed 6 of 20 seeds. Bisection ends at 2aee1d7c or 9352d0c3, and neither touches the limit | Its eight writes go through one gateway, with the same checks. It passes those 20 seeds, and fails if doubtful series take no room |
| `RunTest.aStoreOutageRefusesWritesButLeavesNoneInDoubt` | Spills outlast the outage, so nothing was refused | `STORE_OUTAGE` has no room for spills, or a quarter of the buffer. Of 16 seeds 8 refuse writes, 3 of them with spills, and none leaves one in doubt |
| `NewTopicTest.itsFirstElectionIsNoOutage` | It had begun to demand no problem at all, but its random disks can rightly be called slow | It excepts only that verdict, of a disk with four times the median cost. It fails if a starting topic raises an alarm |
| `StoreKeysDocumentedTest` | Two keys in use had left the manual's table, and `local/` is no key | The rows are back, and that name is excepted |

Our first guess for the limit was the new local files. They came later than the failure.

### Two reviews

**Paced pieces and abridged keys: no lost, doubled or reordered row was found.** We read them, and ran 120 new cases of moves, stalls and losses against fake nodes.
In 24 simulated clusters, a write of 40 MB whose last rows correct its first met a move, a split or a power loss after 1 to 23 frames, and was whole.

- `WritePiecesTest` did not notice when we let a resend send later writes past pieces that were held back, which loses rows. Its new `smallWritesThatFollowHeldBackPiecesNeverPassThem` does.
- From reading: a region that is slow to open can take its node's whole window, and so delay other regions' pieces and the writes behind them. And an inquiry about a part that is held back draws a resend, so a closed region is still sent a window now and then.

**The split of `RollbackGuard`: one change was not meant.** Retries had come from the replica's ticks, and now come from a timer. So a replica that was removed while its reading failed went on asking the store every 2 s. That is fixed, and `RollbackTest` has the case.
A cancelled reading also no longer sets or clears the note of a failure, which is harmless. `ROLLED_BACK_LOG`, `BRIEF_ROLLBACK`, `UNDONE_ROLLBACK`, `DISK_FROM_BEFORE_FORCE` and `DELETE_MID_SPLIT` each passed 30 new seeds, from 771,000.

| Changed test, judged by reading | Verdict |
| --- | --- |
| `large_failover_waits_for_flushes` | Its new pause avoids another bug. That is fair only because the old timing stays as `second_death_holds_regions`, and the new one still fails on 0.8.0. Its limit is the same |
| `CopyBesideOthersTest` | As strict: it still compares the whole value, which now has the rank |
| `LateWritesTest`, `ConsoleQueryTest` | One gives its precision, and the other waits for its list to be in view. Their checks are the same |
| The day's `SeriesModel` | It admits a range only at exactly 1.1 gaps, which it finds in whole numbers. Elsewhere it has one answer, as before |

## Overload

[The changes that ended the collapse](collapse.md) were read, and tried in the simulator and in unit tests. Nothing ran on real processes, and the full shape was not measured again after these fixes.

| Tried | Result |
| --- | --- |
| Back-fill while the loop has rows queued | **It got no turn, instead of one in nine.** Fixed: only the gateway's own word on back-fill bars it, as in 0.8.0 |
| A storage node that dies while the rest are frozen for 0.7, 1.5 or 10 s | Its regions were shared evenly within 4 s of the thaw |
| The same with one survivor, which stalls for 750 ms in each second | **No failover in 57 s,** since each stall started the wait again. Fixed: it comes within five stalls |
| Boards while writes are refused, ten minutes after a lack of CPU | **30 of 32 were refused,** on the word of a window that no read had used since. A read must now have met a delay in the last 5 s. [That rule has since changed](tail-of-reads.md#who-gives-way-to-refused-writes) |
| A parser or a write that waits for ever, by reading | None found. A queued body leaves after 2 s whatever the loop says, and the loop's word is renewed at least at each sweep |
| A closed region, by reading | Its writes do not count as queued, so parsers go on and no panel is refused |
| One flooding sender, or a lost zone, by reading | Either could fail other people's long panels, if CPU was short too |
| Log nodes of 0.8.0, by reading | Their `loopPercent` reads as 0, so until they are upgraded only a full link spreads leaders |

| Fix taken out | Tests that then failed |
| --- | --- |
| Parsers' limit on rows, and the loop's count of them | `aBacklogStaysUnparsedWhileTheLoopHasRowsForTwoTicks`, `tellsItsParsersOfRowsThatWaitOnlyForTheirTick` |
| Spreading by a short link or loop, with the rate alone put back | `leadersThatCopeStayGatheredHoweverHeavyTheWriting`, `leadersStayGatheredWhileAllLackCpu` |
| Long reads' giving way, and the parsers' word to them | `whileLiveWritesAreRefusedForCpuLongDashboardsAreToo`, `readsHearOfRefusedLiveWritesButNotOfBackFill` |

Each of those tests one half. None has the parsers with a real loop, or with the reads.

| Changed test | Verdict |
| --- | --- |
| `spreadsLeadersWhileWritingIsHeavy`, now three tests | As strict. The same rates give the same spread, stay and gathering, for a link and for a loop, and only the first wait is longer, as intended |
| `leadsEachTopicInItsRegionsZone` | **Weaker, though unchanged:** its rate alone no longer spread leaders, so it passed with a spread plan that ignored zones. It now keeps a loop busy, and fails with that plan |

## The scripts of earlier fixes

The 296 scripts of bugs that earlier releases fixed were tried at 3ff8f5a5, five to ten at a time on twelve cores. None showed a regression.

| Result | Scripts |
| --- | --- |
| Held | 248. Of these, ten ran as newly adapted copies, and two with other flags for Debian's `vmctl` |
| Held in the CI at aeb01eb4, as adapted copies | 37 |
| No verdict, since Debian's `vmalert` lacks its flags | 1 |
| Not run, since they need 0.4.0, 0.6.0 or an SDK | 10 |

Only 47 were also run with `--control`, and those held. At 6aebbdd7, after the speed work, 29 were drawn at random and run again. One needs an old release, and the others held.

| Adapted copy | Verdict |
| --- | --- |
| 32 that gained a replica interval of 1m | As strict. Anything under an hour counts as an hour, which is what they had. Of these, `rollup_ends_pair_early` broke for want of `rollups=last`, and has it now |
| `purge_leaves_labels`, `match_restore_omits_points_in_grace`, `restore_rerun_breaks_later_split` | As strict. `rollups=last` and `--undo-deletes` ask for what was the default |
| `delete_misses_rolled_up_bucket` | Stricter. The refusal must take nothing, and the range that it names must take the whole day |
| `deleted_bucket_keeps_labels` | As strict, by the range that the refusal names. Like its original, it would pass if the delete took nothing |
| `replica_delete_skips_damaged_file` | As strict, but only before the finalize, when a replica can still replace a point. A variant that finalizes while the file is missing held too |

The new copies have had no independent check. Eight gained only `rollups=last` or an interval. Two more run OTLP's scripts under Prometheus' names as well, where their bugs were.

`months_last_bucket_is_split` follows the refusal of a cut bucket, and at first exported four points for three buckets. That looked like a regression, but the two months' files are rolled up one after the other.
Polling showed the fourth point for 26 ms, and for 72 ms in 0.8.0, and both points had been written. The bug's fourth point stayed for good, so the copy now waits up to 5 s.

## The log's rejoin

[The design](log-rejoin.md) was read, and tried on real processes and with new seeds.

| Tried | Result |
| --- | --- |
| `ChaosTest` with read errors beside an old or empty disk | **A lost write in 1 of 3,000 seeds.** [Fixed](log-rejoin.md#an-unreadable-sector) |
| 3,000 seeds of `BRIEF_ROLLBACK` | Nine failed. In six the scenario forced a topic with members that had since changed, and one is [a known issue](log-rejoin.md#an-idle-topics-own-proof) |
| The other two: "only committed entries are applied" | A move's target had applied an entry, all three log disks went back, and it won its claim before a witness was heard. Had a write come first, **it would have been acknowledged and skipped.** The claim now drops such buffers. This is outside the fault model, and the code was older than the rejoin |
| Beside a dead leader: a directory put back with no reboot, then another crash; the disk that a marker names, after a run of 0.8.0 or one with a full `/dev/shm`; another node's marker | Each waited, and every write was kept. A plain crash went on |
| `lost-disk` held up at three steps of the node's start, four at once, for a paused node, and with the store away | Nothing was lost, and a failed statement let no topic go on |
| `lost-disk` for a second node of one topic | It is accepted, and the topic rightly waits. But the answer said that it would not, and the sound disk was refused with no way back. Both texts are mended |
| Four log nodes in two zones, made by 0.8.0 | It restarted with mixed releases, upgraded with every point, and `status` named both zones |

Markers take 4 KiB for each directory's path until a reboot, however often a node starts.

| Changed test | Verdict |
| --- | --- |
| `ChaosTest` | **Weaker:** it kept read errors away from a bad disk, which hid the loss. Now only spoiling a disk *after* the errors waits |
| `IdleTopics` | **Weaker:** a topic that was rightly held counted as gone on, since it stores its witnesses' proof. Only a noted commit counts now. The wider exemption follows the design, and allows no loss |
| `BRIEF_ROLLBACK` without its wait | Stricter |
| `OtherTopicsTest`, three cases of `WitnessesTest` | They tested the deleted check. The idle topic is still held and put back, now by its own proof |
| Two cases of `RegroupTest` | `UnreadableSectorTest` is stricter: it compares the files' bytes, and reads every write |
| `Rejoins` | Stricter: its old image is now always old |
| Two scripts, `FullDisksTest`, `dead-log-and-restart`, the losses of power and `ConsoleTest`, which now lose the marker | As strict. Each gets its full recovery back, with the same checks |

## Stored results and long reads

**No cache changed an answer.** On real processes 17 panels were compared with `nocache=1` 1,785 times, and 1,607 of those used the cache. They had revisions, lookbacks, `consumption`, pairs and subqueries. Each row ran once.

| Tried | Result |
| --- | --- |
| 20 rounds of late points, revisions, deletes, splits, and changes of the lookback and the replica interval, each ending in moves, a kill or a pause | Equal. In the end no region had more than one object |
| Spills while the store refused uploads, and then a kill | Equal |
| A forced recovery that gave up rows, which were unflushed when the results were stored | The heirs used the results, and showed just the flushed state |
| A backup, its restore, and a shorter retention with a kill | Equal, and neither the backup nor the new store had results |
| A purge while the put of results took 8 s | The label was in an object before, and nowhere in the bucket afterwards |
| One silent GET; every GET of 4 s silent | The panel took 1.3 s; 12.7 s, since the early repeat goes into the same hole |

`StoredResultsTest` now also has unanswered puts, a former leader's slow put, the finalize and `max_revision`. Six of its seven new cases fail with the tracking of puts and the check of the level taken out. The seventh has a crash, which makes a purge wait anyway.

| Changed test | Verdict |
| --- | --- |
| `StoredResultsTest.everyPanelIsTheSame…` | **Wrong at seed 14:** points expired between its two reads, and asked again they agreed. It now reads without the cache before and after, and repeats only if those two differ. Sixty seeds pass. Nobody else has checked that change |
| `whileLiveWritesAreRefusedForCpuLongDashboardsAreToo` | Its checks are the same, but **the rule is narrower.** With the gateway's loop 150 ms late, all 40 long panels were answered while the nodes' loops were up to 5 ms late. From 9 ms on, 3 to 5 were. In [the collapse](collapse.md) the gateway's loop was the narrowest place, so that run must show whether the rule still fires |
| `aLackOfCpuThatIsLongOverRefusesNoDashboard` | **Weaker, though unchanged:** it delayed only the gateway, which no longer counts. It now starves the nodes too |
| `workersThatShareARegion…` | As strict, by reading. It checks the same answers, and exactly two or four workers |

## Gateways' numbers and HTTP

| Changed test | Verdict |
| --- | --- |
| `KnownLabelsTest.threadsThatFightOverABucket…`, deleted with its table | **Its successor was weaker.** `NumberCacheTest` passed with no check for half-written slots, since it only rewrote slots with the same words. A new case changes a slot under both kinds of search, and fails without the check |
| The rest of `KnownLabelsTest` | As strict. A key may now have several hashes, so it checks that no hash has two keys. The table's rests are gone, with their test |
| `aWriteThatWaitsForOneNodeHoldsOnlyItsRows…`, with 7.5% fewer rows | As strict for its claim: it fails if cuts do not shrink. The change shows that a packed request holds more memory |
| `PackingTest` | Stricter. Numbers now outlive a move, so the tables lose their texts too |
| `BatchingTest` | As strict, for the new rule and the shorter nap |
| `aFullBudgetMakesRoom…`, `BodyBudgetTest` | As strict. A body that comes in two reads still evicts the slow one |

On real processes, each series had values that named it, and all were read back. No row was lost or filed under another series through new tables, moves, splits, purges, failovers, old and empty directories, or a store outage.
The same held beside 0.8.0's gateways and storage nodes, in either order and after going back. Gateways that kept their numbers through a forced recovery misfiled nothing, though other keys had taken those numbers.

## The buffer's columns and wide scans

No wrong answer was found. Two runs on real processes made 7,750 comparisons of instant and range queries, cached and not, with a model and with 0.8.0.
They had 700 devices with late points, corrections, all types, pairs and revisions, across flushes, moves, a delete, a purge, a split and a kill. The second added spellings, stale markers and followers.

`RacingReadsTest` reads snapshots on other threads while the writer makes blocks, with extreme times, 2,600 streams, 400 fields and long strings. It passed 120 seeds, and fails if a tail that a reader has is reused.

Two shapes take more of the buffer than in 0.8.0, and so flush sooner. One full-precision float widens its block's whole column to eight bytes, and each schema has a group of its own.

| MiB charged | 0.8.0 | Now |
| --- | --- | --- |
| 20,000 rows of 500 small integers, one in fifty a full-precision float | 25 | 84 |
| 50,000 schemas with a row each | 12 | 20 |
| 2M rows of one series, of the same values | 35 | 25 |

| Changed test | Verdict |
| --- | --- |
| `RowLogTest`, deleted | Its class is gone. `WriteBufferTest` still has the longest row |
| `LargeEntryTest`, 3 MiB for 2 | As strict. Its 4,000 schemas take 1.9 MiB for 1.3, the same share of the budget. With 2 MiB a full buffer defers entries, as it should |
| `LastWritesTest`, `RevisionsModelTest` | As strict: a renamed method, and helpers that moved |
| `Panels` | Stricter. The twin now takes the ordinary scan |
| `LostEntryTest`, whose manifests fail until the takeover | As strict. A checkpointed entry is not lost, and the test still fails if large definitions are not copied |

## Faults while the store is away

Each ran once on real processes with MinIO, on a machine with several times as much load as cores.

| Tried | Result |
| --- | --- |
| A gateway restarts in an outage, the log is forced back, and a second outage interrupts its next start | **5 of 26 acknowledged points were lost,** since a generation was used twice. [Fixed](starting-without-the-store.md#what-went-wrong) |
| A gateway and a storage node miss a delete, a split and a new `max_future`, and start twice in one outage, while the other storage nodes die | No write was refused and no answer was wrong. One region could not be read for two spells, as its only live node had no copy of its manifest. The store recorded one start for each node |
| A purge after that | No node's directory and no object had the erased label. The purge was not watched to its end, as it waits 15 minutes for the killed nodes' uploads |
| `store-outage` for 90 s on three nodes, with `HANG=1` and `FOLLOWERS=0` | No write was refused, and no answer was wrong. Reads of the dead node's regions failed, as documented, but only after up to 27 s. Nothing had spilled |
| New storage nodes in a cluster of 0.8.0 | A death in an outage refuses writes, as in 0.8.0. Every point was there afterwards |
| `--spill 16MiB` under a steady load | `status` named the slowed regions and the files that wait. The gauge said 78 s as the store left and 56 s ten seconds later, when writes had 63 and 53 s left |

Sixteen new seeds of `FAULTS_IN_OUTAGE` passed.

| Changed test | Verdict |
| --- | --- |
| `MassFailoverTest` | Follows the design. Writes now stop only for a lost manifest, and a superseded gateway is still refused in both orders. Its check that logging closes nothing gave way to one of the buffer, but the writes must still be acknowledged |
| `UnopenedRegionsTest` | As strict. It drops claims, since a missing manifest no longer keeps a region from writes |
| `FailoverTest` | As strict: exact generations, now in blocks |
| `StartingNodesTest` | Stricter. The old case stays, beside one with known peers |
| The planted `heir-waits-for-store`, `copy-accepted` | Both are caught. The removed `claim-before-manifest` is now the design |

## Revisions, lookbacks and exported bills

Each ran once on real processes, against a calculation of its own.

| Tried | Result |
| --- | --- |
| 134 rounds of writes that change revision, route and replica on kept connections to two gateways, with flushes, moves, splits, kills and deletes | 4.3M values, all right: exports, `consumption` across a change of the clocks, two overlapping lookbacks, streamed CSV and `extra_filters`, with `max_revision` and without. So was `unflushed --export` |
| Half a year with three revisions and pairs, through volumes, a split, a delete, rollups and `restore --match` | Right |
| A rollup between two requests of a restore | **A correction was lost.** [Fixed for revisions, and open for pairs](bugs/rollup_during_restore_misses_revision.md) |
| `--max-age` for two of three named tokens, on seven routes, with a revision and without | Right. OTLP gives 200 and a count if some points were stored, and otherwise 400 |
| October's bills for 2M meters of four readings, a tenth revised, on the defaults of `up` | All right, as CSV, Parquet and JSON, at `max_revision=0`, and through 36 moves and splits |

That export took 19.9 s at first and then 3.6 to 7.9 s, or 11 s with the moves, on eleven shared cores at a load of 140 to 170. The gateway's resident memory went from 706 to 751 MiB over all runs. VictoriaMetrics was not timed.

| Changed test, judged by reading | Verdict |
| --- | --- |
| `MemoryBoundTest.withTheStoreDown` | As strict. Its bounds are the same, and now apply to a moment at which the node holds writes back, which is what they claim |
| `ProblemsTest` | It follows the design: the node names its slowed regions. Its checks are the same |
| `BillingPageTest`, `BillsModelTest` | Stricter. They keep `delta`, and add `consumption`, a register that wraps and a correction. The former rounding would have taken NaN for 0 |
| `plain_bill_misses_changed_meter` | It follows the manual's new command, and no longer passes on a 422 |
| `RevisionsModelTest` | Its wait now ends when no revision is raw, and no longer needs unrevised regions to be rolled up. The last refusal proves a bucket, so it is as strict for revisions |
| `RevisionsTest` | Stricter, with known series. It lost `revision=1&revision=2`, which the general rule on two values refuses, as a real gateway did |
| `LastWritesTest` | The same cases from other draws, and long ones too |

## `MemoryBoundTest` in an outage

It wants 60% of the buffer in use when writes are refused, and twice saw 59.9% and 58.7%. The first guess was a flush between the refusal and the scrape, so both figures now come from one scrape. That was not the cause.
A trace showed one region slowed for 23 s while the node stood at 57%. The test's zones gave its "even" load to three of the eight regions. Once the others' files had spilled, one most likely reached its own limit of 40%, as designed.
The test now divides the same load by site, so that all eight share it. Its bounds are the same. Only the first change has had an independent check.

## Failures that came once

Each came on a machine whose load was six times its cores, and the test was left as it is.

| Test | What happened |
| --- | --- |
| `LateWritesTest` | A plain write got 503 just after the crowd of large requests. It now prints the answer |
| `influx_erasure_misses_backed_up_fields` | The expired field was still stored after 90 s. The script usually takes 20 |
| `RunbookTest`, of another history | The log's members had changed since the disks were copied |

## `SoakTest`

It demands that a merge has run. The buffer in columns holds about 1.6 times the points, so its twelve rounds left five files a region, and one run in two merged nothing. It now has eighteen rounds, with the same bounds.

## The crowded log disks

Their filler aimed to leave 15/8 of a reserve free. It could no longer get there, since a log node now holds 9/16 of one for its restart. The filler now takes that much less, so the free room is as it was.
A node that restarts gives that room up, which may let writes in. The `crowded` scenarios that kill a log node have not been run since.

## Holds on rollups, and their copies

Someone who did not write 9c7575b0 read the tests that it changed.

| Test | Verdict |
| --- | --- |
| `RevisionsModelTest` | Stricter. It keeps every check, and adds a restore in three requests |
| `rollup_during_restore_misses_pairs_correction` | As strict. It fails on d01d0d58, from before the hold. It now goes on after 90 s without a rollup, so a very slow machine could pass it in vain |
| `rollup_during_restore_misses_revision` | The same. It holds on d01d0d58, which has the first fix, and fails on a build whose nodes ignore the hold |
| `FlattenedRollupsTest` | Stricter. The exact export's 422 gave way to a compared copy. No test now has that 422 below level 6, which was seen by hand |
| `copy_flattens_rollups` | Stricter, since a refused export no longer passes. It had stopped checking the import's exit code, and checks it again |
| `BucketTextsTest` | Stricter. The former cases run as `rollups=last` does, and the refusal is new |
| `BillingPageTest` | Stricter where it runs. Outside CI it is now skipped whole without DuckDB |
| `BackupScanTest` | The removed case was of the folding, which is gone. `RevisionsModelTest` compares a backup's revisions with its model |

These held on real processes, once each, against a separate calculation:

- Hourly sums, counts, maxima and last values of 15 days, with pairs, revisions, deletes and a renamed series, imported under another partition label. One import met a changed rule, a split, a move, and a killed controller, storage node and gateway. Another was killed, refused when repeated, and right after a delete.
- `restore --match` of buckets into 0.8.0, in mid-upgrade, at level 5 and at level 6.
- The billing page's bills, peak hours and prices, for three meters that read every 15 minutes. Also `--max-age` across a restart, and the demo's lookback.

[Three cases were wrong](flattened-rollups.md#what-an-independent-test-found).

## The write path's shortcuts

The diffs were read: remote write in columns, numbers off the loop, plain POSTs, long decimals, the codec, fences in batches, patches in the buffer, stored tables and their rationing. **No lost, misfiled or altered point was found.**

| Tried | Result |
| --- | --- |
| `ShuffledWritesTest`: shuffled samples and lines with pairs, corrections, revisions and rare wide values, in nine framings, through moves, a split, deletes, a purge, kills, a frozen store and a restore | Seeds 1, 2 and 4 were right bit for bit, with 280,000 to 500,000 points. Tables restarted up to 38 times a node |
| The same from 0.8.0, with a gateway, a storage node and a log node upgraded, and then through the finalize | Seeds 1 to 3 were right, with up to 1.1M points |
| That test with a key's hash blind to the URL's labels, and with one patch not applied | Each failed at the first check |
| 80 odd or ambiguous requests, each whole, in three packets, pipelined and followed, on real gateways of both releases, with TLS and without | The same statuses, closes and stored points in all 320 |
| 6M decimals near ties, near multiples of 2^64 and with runs of zeros and nines | All as `Double.parseDouble` has them. `putDouble` gave 0.8.0's bytes for each |
| 19,400 random values of 674 of 0.8.0's records, through both codecs | The same bytes. The exception was `Compaction`, which is never coded, in one or two draws that were not followed up |
| 388,000 truncations of those, and as many flipped bits | Every truncation failed alike. The new codec refused 0.2% of the flips that the old one took: those looked at had a varint over its size. Four flips gave other values |
| 51 variants of a file of lines, to both releases | The same answers and points, but for one untimed line's clock |
| 60 new seeds of the simulator, with 598 fences | Passed |

Not crossed with these: rollups, and the paced reviews of a node with over 400 regions, which were only read. The last write wins, so `ShuffledWritesTest` sees a repeat only if it undoes a correction or a delete.

| Changed test, judged by reading | Verdict |
| --- | --- |
| `NumberCacheTest` | As strict. It searches in batches, and still changes a slot under a reader |
| `NumberedTextsTest` | Stricter: it loads overlapping ranges, finds each text again and checks the labels |
| `PackingTest` | As strict. It waits 50 ms for numbers to be written, and a new case does not wait |
| `FileFuzzTest` | As strict: a constructor's argument |
| `BucketTextsTest` | Stricter, with a new refusal |
| `EvolutionTest`, `KnownLabelsTest`, `WriteBufferTest`, `VolumesTest`, `GatewayNodeTest`, `FenceTest`, `ReplayTest`, `TableTest` | Only new cases |
| Three planted bugs | The same faults in the new lines. All patches still apply |

## The guards that speed work touched

Seven commits were read: b09d3b7e (the witness file), cdcdb46a (fences in batches), 5f2bc58c, a2b8f4a1, 465c8344 and 868f6d20 (manifests, replays and moves), and afcc78f4 (a lack of CPU). No loss or wrong answer was found.

| Found | Outcome |
| --- | --- |
| One machine that lacks CPU among idle ones was never set aside | [Fixed](busy-or-faulty.md) |
| Nor is a node that stutters beside a starved gateway, on a single machine | A [known issue](bugs/stuttering_beside_busy_gateway.md) |
| A follower that had all its files declined a move, behind another region's hung fetches | Suspected and fixed by others. `WarmMoveTest` now shows it without the fix |
| The simulator's clients never took an answer from the disk's thread | Three writes in four now do |

| Planted bug | Caught by |
| --- | --- |
| `receipts-despite-refusal`, `batch-goes-on-despite-gap`, `checkpoint-before-upload` | Seeds 1, 131 and 136. The second showed only as a lack of progress |
| A spill without refusals, as 0.8.0 sends, counts as committed | Seed 0, as a lack of progress, and not `FenceTest` |
| A spill's commit points are dropped | A new case of `FenceTest` |
| The gateway answers without waiting for the file | `GatewayWitnessTest`, now that its clients take that path |
| Answers leave before the write | `WitnessFileTest` |
| A write releases answers that came during it; a failed write releases none | New cases of it. The simulator runs a job in one step, so nothing had reached a job's second write |
| No ranks; no page loaded off the loop | `ReplayTest` |
| A replay is never owed, or always | `MoveTest` |
| A replay that waits for the store is owed | A new case of `MassFailoverTest` |
| No fetch stalls; a lost file stops a move | `WarmMoveTest`, which also gained lost and short files, and a second try after a decline |
| A lack of CPU excuses other machines too | `LivenessTest`, and a new case of `SlowNodesTest` |

`StoreOutageTest` now drains a node while the store hangs. With followers that ends within 5 s. Without, it ends once the store is back, and reads and writes go on meanwhile.

| Changed test | Verdict |
| --- | --- |
| `WarmMoveTest`, the store that hangs | **Another promise.** It demanded a move within 1.2 s, and now a decline. It is as strict about writes, but had lost the check that a second region's move is not held up, which was the bug above. That check is back, for a follower |
| `WarmMoveTest`, the store that fails | Only renamed |
| The patches `batch-committed-despite-refusal` and `receipts-despite-refusal` | The same bugs at the new line |
| `FenceTest`, `MoveTest`, `ReplayTest`, `LivenessTest`, `SlowNodesTest` | They only gained cases |

The fix replaced the case of `LivenessTest` in which one machine of three was excused. One case now denies that, and another makes the same checks with two of three. Nobody else has checked that change.

Only read: a log node of 0.8.0 beside these clients, the order of manifests and files, and real threads racing in the witness file. Splits, deletes and restores were crossed only as the simulator's seeds cross them.
Ranks are strict, so a follower's replay waits for as long as leaders' replays fill the log nodes. A move cannot: it claims or declines, or the controller ends it after 60 s.

## The shortcuts of reads

The diffs of the read path since 93699278 were read, and showed **no wrong answer and no needless failure**. Then 48 bugs were planted in them, one at a time.
The tests of the wide scan, its texts, the fleet, cached reads, stored results and bills caught 28. Eighteen more are caught now. Two change no answer: a run of times that outlives a drop is only noted later, and a search for anchors reaches back too far for a wide scan.

| Gap | Now |
| --- | --- |
| **No simulated read handed ranges to groups in runs.** With the simulator's small slices, threads share any range over a second, and take its series one by one | `AwkwardFleetTest` and four more seeds of `FleetReadsTest` read with the real settings. The random scenarios still do not reach it |
| Of the reductions of latest values, those tests used only the plain sum | `AwkwardFleetTest` compares 17 expressions with the ordinary scan |
| No wide scan of those tests met a rule of retention, a lapse, a parent's file or a name in doubt | Each has a case |
| Unsigned values; many keys without a label; a new key after a matcher had passed all; a graph that begins at a chunk's first point; an outline of an older table; a hash that collides with another table's key; a table older than a file's list | `RecentReadsTest` has them |
| No move of `StoredResultsTest` came before the finalize | One does, and asks for no results |

`RecentReadsTest` then passed with 300 seeds, and `AwkwardFleetTest` with 32. A draft of the latter failed one seed of 32, since it killed a region's leaders four times in a row, which rightly held the region. It now crashes nodes three times at most.
A look-up by hash alone trusts that a table has every key of a file that names it. A temporary check found it so in over a million look-ups, through splits, moves, crashes and revisions.

Restored rollups, the volumes that spare the newest files, the reads that fail soon and the turns of retries were only read, and no bug was planted there. No real 0.8.0 was run: its format level stood in for it.

| Changed test | Verdict |
| --- | --- |
| `RecentReadsTest` | Stricter. It checks floats and runs too, evicts lists, and has a device without a site. Files of its awkward seeds still name no table |
| `ScanWorkTest`, `FileFuzzTest`, `SliceSchedulerTest`, `ReadWorld` | They follow new signatures with the same values. The scheduler's gained a case |
| `AdmissionTest`, `SharingTest`, `StoreOutageTest`, `StoredResultsTest`, `VolumesTest`, `NumberedTextsTest`, `AotCacheTest` | They only gained cases or assertions |
| `JvmOptionsTest` | It follows the design: the former 76 MiB are now pinned through the share at which marking begins. **Weaker:** a heap that is committed whole passed without the thread that provides its pages, or the smaller share of waste. It checks both now |

## Tests that a starved machine decided

Someone who had not written these changes checked them by reading.

| Changed test | Verdict |
| --- | --- |
| `CommandLineTest` | As strict. It leaves out one exact line of progress, and still wants exactly one error |
| `RunbookTest`'s other history | As strict. The record of members now goes with the disks, so the rollback stays unseen, which is the case that it tests |
| `name_in_doubt_slows_listings` | A listing that meets the time limit now counts as slow, which is the bug that it shows |
| `AwkwardFleetTest` | A new test of answers. It stops at three crashes, since a fourth holds the region by design |

`MovingAllDayTest.failover` once got 503s while it shared four cores with a cluster of 6,000 regions. No log was kept, and it has passed since.

## Cuts among a pair's samples

Someone who did not write 46ea3c85 and 8dfe9cb1 read them. **No loss or wrong answer was found.** `MatchRestoreTest`, `FlattenedRollupsTest` and `RollupsTest` passed on them, once each.

`CutScrapes` leaves out only samples that lie beyond the first or last point that shows in the range, so a lone replica, a correction and a revision stay. It asks only the backup, so neighbouring pieces may be restored in any order.
`CutScrapesTest` knows each sample's scrape. In 1,000 seeds with three skewed and jittered replicas, gaps, corrections and revisions, a piece kept exactly the samples of the scrapes that show in it.
Five planted bugs each failed it: no comparison with the point inside, no check for rolled-up times, a shorter reach, a narrower first read, and no cut at the end.
Its first draft failed by its own mistake: it began buckets a nanosecond after the hour, and they begin a millisecond after it.

The test supplies what shows, so it does not cover the backup's scan. Nor has it stale markers, or samples of one scrape that are half an interval apart or more.

An export's `cutsPair` took a revision's mark for a replica's, so a revision near a bound got the pair's 422 needlessly. `FlattenedRollupsTest` now has that case.

`LateWritesTest` once got 504 for the write that should have lain in a paused gateway, and without a second wait. So that write had been sent on before the pause, as far as we can tell: a `SIGSTOP` took up to 16 ms to stop all threads on that busy machine. The test now waits until they have stopped. Someone else read the change and found it as strict, and found no path by which a request that lay unread gets 504.

`LivenessTest`'s two cases that replace the one of an excused machine were read by someone else. They ask for more: a lone starved machine is no longer excused.

## Scans in the order of keys, and reads from the page cache

Someone who wrote none of them read 44fe831c7, f54ed7e28, 62bd358e9, dff85aa8e, 5b3a8dc46, f216fb995 and 85fc8b087. **No wrong answer or loss was found, and one needless failure.**

Decoding a file's end kept its scratch reserved until the scan ended, for every file of the last 90 s. A rule over 14 busy files reserved 98 batches, or 31 once the ends were cached. A query may have 64 where `--scan-memory` is 256 MiB or less.
Since 1632bb4e5 the scratch is given back at once, and the ends are let go when memory is short. With 16 batches allowed for what can be let go, that rule peaks at 25.

`FileEndsTest` is new. Its rules share the ends on three threads, through corrections, strings, stale markers, new tables and evictions. Some series are too busy, old or finely timed to be kept.
It and `RecentReadsTest` passed 120 seeds each. `AwkwardFleetTest`, `FleetReadsTest` and `CachedReadsTest` bring moves, splits, deletes, pairs and retention. Each passed 24 seeds before f54ed7e28, and 12 after it.

Nineteen bugs were planted in the wide scan and in `RangeCall`. `RecentReadsTest` and `AnchoredTest` caught eleven as they were, and one changes no answer. New cases catch the other seven:

| Planted bug | Caught by |
| --- | --- |
| An end outgrows its room, or outlasts its file | `FileEndsTest` |
| An outline loses the high half of a key's number | `RecentReadsTest`, whose case had asked only for keys below 65,536 |
| Two streams tie unnoticed | A new case of `RecentReadsTest` |
| Two edges of a short series' window, and a window that keeps the values of the series before | A new case of `StepBlockTest` |

Four threads read and evicted through a real disk cache for 2 s at a time: on ext4, on tmpfs, and with `openat2`, `cachestat` or `preadv2` made to fail. No byte was wrong, and no file stayed open.
No device was made to hang, so the [two ways to hang](reads-from-the-page-cache.md) that remain were only read.

Admission by rank, the heir's panels and the staggered merges were only read, apart from those seeds. While rules fill every place, one long scan of a lower rank keeps all others of that rank waiting. Formerly they got one turn in 16.
When two threads open a file at once, the loser's lists stay in the memory cache until they are evicted, even after a purge. No read can reach them, and that is not new.
Rollups and restores were not crossed with the decoded ends, and no file of a real 0.8.0 was read.

| Changed test | Verdict |
| --- | --- |
| `RollupsTest` (18e2c7fd0) | As strict. Its periods grew by under an hour, and its assertions stayed. |
| `NodeProcess.snapshot` (0b5b2f0b9) | As strict. A rollback now gets the copy that the scenario made |
| `RecentReadsTest` | Stricter. Half of its seeds now span minutes |
| `NumberedTextsTest` | It follows the new method. `RecentReadsTest` checks colliding hashes through a file |
| `RegionModelTest`, `SettlingTest` | As strict. They pass region 0, which merges as before |

## Replays in rounds, heirs' shares and the queue of uploads

Someone who wrote none of them read fb48deece, 44a4c8c50, ee5f999e5, 91b0fb899, 85fc8b087, a784ad9e0, 1fdf55149, 9a5a976ce and the changes to the JVM's options. **No loss or wrong answer was found, and one needless wait.**

Since 91b0fb899 the uploader drops finished regions only from the first 32 places of its queue. A region further back stayed queued, so its next file started no upload.
Behind 47 regions whose manifests hung, a healthy one waited for over 3 s. Each tick now fills the slots if the queue is that long. `UploadQueueTest` passes with the uploader from before that commit, fails with the one after it, and passes with the fix.

| Tried | Result |
| --- | --- |
| 70 new seeds of the simulator with 0.8.0's `Replays` in the log nodes, and 137 with today's | Passed |
| Real processes with 80 regions: one of two new storage nodes killed beside log nodes of 0.8.0, and the reverse | The count and the sum of 359,400 points were right after 1.2 s and 1.5 s. One run each, with under 1 MB to replay |
| Regions dropped while their tables load or wait; tables that fail in an outage; moves among 48 regions that wait for uploads | Passed. They are new cases of `TableTest` and `UploadQueueTest` |
| 2,000 random steps of late and live rows, freezes and drops | Every row was in the changed times, and in the unflushed ones |
| Each role's options for 256 MiB to 128 GiB of memory: by default, with `--small` and with `--heap` | Five of 132 cases were refused for too little memory. Without `--small`, every heap left its margin. The JVM accepted all 61 distinct sets with heaps up to 13,000 MiB. No real container was used |
| Idle gateways on a large machine: by default, with a heap of 1 GiB, and small | They took writes, with 3.3, 1.1 and 0.1 GiB resident |

Eleven bugs were planted. Tests caught seven as they were, and one only notes too many times. New cases catch the other three: unflushed times without the second run, uploads for the first 32 regions only, and fetches that never resume once no table waits.

Only read: the log's freeing in steps, the room for a restart, the stuttering nodes and a table that is loaded by copy. A file is cut only after its name's removal is synced, and only once no read counts on it.
Splits, deletes, pairs, rollups and restores were crossed only as the simulator's seeds cross them. Reading also showed three costs, none of which was staged:

- A log node's wish to flush a region whose entries it has damaged also waits for a failover's replay, for up to 10 s after a claim.
- A slow node also keeps its regions if only the active controller lacks the store.
- A gateway on a large machine now starts with `-Xms7168m`, so a smaller `-Xmx` in `SKERRY_JAVA_OPTS` stops it from starting. With 0.8.0 that took one below 3 GiB. `--heap` works.

| Changed test | Verdict |
| --- | --- |
| `JvmOptionsTest` | As strict. It follows the heap that is committed whole, and gained assertions |
| `SlowNodesTest` | As strict. Its stutter takes a length, which is 400 ms as before in the old cases |
| `ReplayQueueTest`, `ReplayTest`, `TableTest`, `SickNodeTest`, `FailoverTest`, `LivenessTest`, `RegionChangesTest`, `FullDisksTest`, `LocalDiskTest` | They only gained cases |
