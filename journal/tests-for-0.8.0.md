# Independent tests for 0.8.0

## A record against the promises

A test that had no part in the code ran b548eec5 on real processes, recorded clients' requests, and checked them against a list of 221 promises that was drawn from the manual.

| Result | Promises |
| --- | --: |
| Held | 37 |
| Broken | 25 |
| Held in part | 65 |
| Not checked | 94 |

It compared 12.4M points and 0.94M PromQL values of 33,227 requests, through 121 faults, 44 forced recoveries and 8 restores. Earlier recorders added 20,727 writes under power loss, cuts and bad disks.
Known bugs broke 22 promises, and three new ones in HA pairs the rest. The unchecked ones need scale, containers or directed cases.

A test of the log and the controller found eight bugs, and no lost point in about 176,000 acknowledged requests. One of clients found four, and 30.1M points right under the gateway's evictions. Telegraf could not be had.

Three more tests ran on f366b10d. A second record held 50 promises and 72 in part, found 5 broken, and left 94 unchecked. It did not rerun the known bugs. None of its 7.5M acknowledged points was lost through 49 power losses, 222 other faults and two upgrades.
It found three bugs, a test of the operator's tools five, and one of overload and the suspected bugs six. One of these was found twice. Nobody has tested Telegraf, systemd itself, or forked logs whose terms collide.

Three further tests ran on fa4ed2a6, and found twelve bugs. A third record of about 82,000 requests held 83 promises and 66 in part, found 26 broken, and left 46 unchecked. Known bugs broke 24 of the 26.
The others took the clients with variants of the input files, and the core with upgrades, full log disks, forks and a suspended storage node. Nobody could suspend a log node or a controller.

The fault suite ran once on fa4ed2a6, beside other work: 422M points read back, before and after a restore. It **failed** one check of 86 on pauses, with 2.25 s against 2 in `move-freeze-leader`, while several builds ran. It kept every other promise.

## Tests of the fixes

The fixes were then given to tests that had no part in them. Those found over twenty bugs that the fixes had caused, though each fix had passed its own test and script. Three ideas were undone:

- **Keeping OTLP's names apart, and moving its deltas.** Both [harmed single senders](spellings-by-series.md) that 0.7.0 served rightly.
- **Having a purge forget former rollup rules.** A wrong guess [lost later writes](bugs/purge_leaves_labels.md).
- **Starting a log node despite unreadable sectors.** Passing read errors on several disks [destroyed sound journals](bugs/unreadable_sector_stops_log.md).

Each had replaced a refusal or a visible flaw by a guess that acted on stored data. A fourth, a delete that takes a pair's hidden twins, destroyed readings until it was [narrowed](bugs/pair_twin_uncovered.md). A second test then found no wrong one among 1,331.

Eight tests took the fixes that followed f366b10d. They found two bugs that were worse than the old ones: [a pair's rate failed](bugs/reset_while_replica_down_fails_rate.md), which was mended, and a log disk with a passing error counted as empty.
That was the second attempt at [unreadable sectors](bugs/unreadable_sector_stops_log.md), and it was undone too.

Five tests took the fixes that followed fa4ed2a6, in two turns. They found 14 bugs that those had caused, and one older one. Two ideas were undone: [keeping a gateway's testimony on its disk](bugs/seen_rollback_is_forgotten.md), and [a longer wait for a new leader's series](bugs/moves_stop_limited_token.md).
Restoring rollups caused five of the 14.

## Tests and scripts that were changed

Each was judged by a test that had no part in the change, mostly by reading.

| Change | Verdict |
| --- | --- |
| Cases that ran at format level 3 were deleted | Not eased, but `Corrector` and `SpreadTest` no longer meet data of that level |
| Tokens files got a last line break, and an empty tenant header wants 400 | Not eased |
| `SavedClusterTest` ignores an empty `replica_label`, and expects one point of a month's last bucket | Not eased |
| `RunbookTest` expects `spelling`; `BackupOfCopyTest` and `JvmOptionsTest`; the rollup tests that asserted the bugs | Not eased |
| `awaitSharedFilesGone` excuses a kept table | Eased, and then tightened. A later unpurged delete still excuses one |
| `RunTest` skipped a seed that no longer failed | Eased, and undone. It has a new seed |
| `KnownBugsTest` skips a timing script that held in any try, and not only in the last | Eased a little, on purpose, so that one broken setup cannot fail the build |
| `GrownRequestsTest` got [lighter seeds](large-entries.md#the-seeds-of-grownrequeststest) | They hide no failure |
| What c29d701d had eased | `PairsTest` is as strict again. `PairReadsTest`'s slow cases declare their interval. Daily polls are [an open bug](bugs/pair_rare_polls_counted_twice.md) |
| Copies of the scripts on bills, lost tables, a copy's backups, a caretaker's drain and a silent machine | As strict |
| A copy of `known_otlp_resources_share_series` with a wider selector | Weaker, and not taken |
| The storm's panels rank below rules, and its pinned seed is gone | Eased more than needed. They now rank as dashboards |
| `FilesTest` lost its case for level 3 | It guarded live code, and is back in a new form |
| `TickTest` has a log of the default size | It still catches its bug, but no longer covers a log under pressure |
| `MemoryBoundTest`, `QueryApiTest`, `NewTopicTest`, `LostEntryTest`, `NewestManifestTest`, `DiskContentsTest`, `DamagedByteTest`, `JvmOptionsTest`, the tests of spellings, and the variants with settling | Sound |
| The scripts on an old fork, a queued read and a split in a store outage | As strict |
| `BackupCareTest` writes a current point | Its old point settled into another file within 10 s, which failed it on a slow machine. As strict |
| `PairsTest`'s model follows the new rule for late replicas | Eased at first. It now also checks that a delete changes no other copy, but accepts [an open bug](bugs/late_replica_cannot_rewrite.md) |
| `RunbookTest` empties the gateway's directory for its unseen rollback | As strict |
| `SmallReadsTest` begins with one more write | It allows for [a cost](bugs/lost_entry_takes_its_series.md): a new key is logged twice. Slightly eased, until further assertions bounded that cost |
| `TrimTest` got other sizes | Eased, and undone. One case had shown [a real bug](bugs/merge_gives_all_topics_turns.md) |
| `TrimTest.followersGiveTurnsForTheirOwnDisks` checks both followers' disks, and no longer the leader's | A wrong test was replaced, since it drops that leader's requests. Not as strict: the old check still fails |
| `EntryPointTest` replaces the script on PID 1 | As strict |
| `SuspensionTest` replaces `NodeClockTest`, and one case later let the new node's clock leap | Weaker. It lacks a peer of 0.7.0 that tells no clock, and a new node whose clock is behind while the witnesses are silent |
| `SeriesCensusTest` on spellings, and on the wait for a first read | Weaker. Each remainder has its script |
| `LimiterTest`, `JvmOptionsTest`, `TableLifeTest`, `TableTest`, `OtherTopicsTest`, and `SavedClusterTest`, which ignores `spelling` | No objection, by reading |
| `RunbookTest` skips an exported value that a later line corrects | Sound |
| `JsonLinesTest` wants an unfitting spelling ignored | Looser on purpose, as the rule is |
| The two scripts on names in doubt have 2,000 stray keys | They follow a narrower bug |

## Tests that starved

On a slower machine, one full run failed `SlowClientsTest` and `LateWritesTest` with 503s for overload. The first one's gateway had used 3.5 s of CPU in 13 s. Both passed outside the full run, and neither was changed.
The known issues' scripts ran beside them, and started each node with `setsid`. Linux's automatic grouping then gives each such node as large a share of the CPU as all other tests together. That is the likely cause, so the scripts now make only process groups.

## The last tests

Three more tests ran on ad001b8d, and found a crash and a fault of an alert. They took forced recoveries before the finalize, suspended log nodes and controllers, a finalize beside backups, and concurrent restores.
A fourth record, with power loss and 129 answers of 504, held 78 promises and 86 in part, found 3 broken, and left 54 unchecked. It did not rerun the known bugs.
One of its runs stored 126 new series under a limit of 100, where its checker allows 124. That is unexplained, as are a passing false alarm of old log disks and a rollup that took over 120 s.

The fault suite ran on ad001b8d beside builds and other clusters. It **failed** 4 checks of 86 on pauses: `move-freeze-leader` with 2.4 s against 2, and the three `dead-log-and-` scenarios with 6.3 to 8.9 s against 5. It kept every other promise.
To look for the cause, those four ran on a quiet machine. They paused for 1.2 s and 2.7 to 2.9 s, against 1.1 s and 2.2 to 2.4 s on 0.7.0. That points to the load, but is no pass of the suite.

`one_old_disk_stops_other_topics` joined the scripts that timing decides after it held in a full run. That eases its test.
