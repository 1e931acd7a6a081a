# The journal

One file for each design decision: the problem, the options, the figures and the wrong guesses. Start
with [the main job](main-job.md). Figures here are those of their day, and the
[manual](../README.md#manual) has the current ones. A record is current unless this list marks it as superseded.
Many end in a section, *The rules in 0.9.0*, with the thresholds, rare cases and formats that the manual leaves out.

The *starting design* is the outline that was written before any code. *Tidewire* is the example
workload that Skerry is sized for: a made-up grid operator's 30M series at 5M points/s.

## The job and its measurement

- [The main job, its target, and the shape of the system](main-job.md)
- [The baseline](baseline.md)
- [Checking every point without storing any](checking-every-point.md)
- [A benchmark of the whole day](the-day.md)
- [A day as real senders send it](a-true-day.md)
- [Where the time of the day goes](where-the-time-goes.md)
- [Figures of 0.8.0 and before](figures-of-0.8.0.md)
- [What the fixes of 0.9.0 cost](cost-of-the-fixes.md)
- [What the fixes of 0.10.0 cost](cost-of-the-fixes-of-0.10.0.md)
- [The national day on separate machines](national-day.md)
- [Measuring the table](measuring-the-table.md)
- [Measuring the full shape on one machine](measuring-the-full-shape.md)
- [Benchmarks of the first write path](benchmarks-at-24-regions.md) (superseded)
- [What separate machines showed](separate-machines.md)
- [Runs on 150 and 1,000 nodes, on the first write path](sizing-runs.md) (superseded)
- [Ten times Tidewire](ten-times.md)
- [The tail at the peak](tail-latency.md)
- [A thousand storage nodes](thousand-nodes.md)
- [Faults at full size](faults-at-full-size.md)
- [A lost zone](lost-zone.md)
- [Tidewire's day on 41 machines, through its faults](recovery-on-a-tight-store.md)
- [What losing a site costs](lost-site.md)
- [A cluster for 2M meters](sizing-meters.md)
- [What a storage node's JVM costs: compilers, collector and memory](jvm-footprint.md) (superseded in part)
- [Nodes that are fast soon after they start](fast-starts.md) (superseded in part)
- [The compiler's first minutes, and what a collection waits for](jit-and-heaps.md) (superseded in part)
- [150 nodes on one machine: bursts, cold starts and memory](crowded-machine.md)

## The write path

- [The write path at 12,000 regions](write-path.md)
- [A tick's cost: flat parts against bundles](flat-ticks.md) (superseded in part)
- [Gateways number keys too](gateway-numbers.md) (superseded in part)
- [Packing rows on the parsing threads](packing-on-parsers.md) (superseded in part)
- [One numbering, from the gateway to the log](one-numbering.md)
- [Keys' numbers when a gateway is behind](numbers-under-a-backlog.md)
- [Memory for a gateway's numbers](memory-for-numbers.md)
- [What a sample of remote write costs a gateway](cost-of-a-sample.md)
- [Where a write waits](where-a-write-waits.md)
- [The slowest writes on 150 nodes](slowest-writes.md)
- [The tail of writes, by its phases](tail-by-phases.md)
- [What a request costs a gateway](cost-of-a-request.md)
- [What three guards make a client wait](guards-off-the-path.md)
- [A gateway that is quick when it opens](gateway-warm-up.md)
- [Code that is compiled from a training](trained-code.md)
- [Remote write's tail was the first flushes](first-flushes.md)
- [Senders that wait for each answer](closed-loop-senders.md)
- [A slow node's backlog in a gateway](gateway-backlog.md)
- [The road of the write path's speed](ingest-speed.md)
- [What a part costs a storage node](cost-of-a-part.md)
- [What a message costs a storage node](cost-of-a-message.md)
- [A loop that always wakes cold](cold-loops.md) (superseded in part)
- [What is left in a storage loop](cold-code.md)
- [Numbers in place of labels](series-numbers.md) (superseded in part)
- [A table of series that outlives flushes](table-of-series.md)
- [The log acknowledges to the gateway](receipts.md)
- [A fence costs its neighbours no resend](fences-in-batches.md)
- [Direct fan-out against cells](fan-out.md)
- [Gateways that relay for each other](relay.md)
- [Taking the leader off the write path](granted-append.md)
- [Admitting a request whole](admission.md)
- [Live writes before back-fill](live-first.md) (superseded in part)
- [Back-fill at five times the peak](five-times-the-peak.md)
- [A write that was given up must not land later](late-writes.md) (superseded in part)
- [How old a request is when a gateway reads it](age-of-a-request.md)
- [Reading writes just before the tick](http-batching.md) (superseded in part)
- [One row format for the parser and the write buffer](row-format.md)
- [Bytes between zones](bytes-between-zones.md)
- [The transport: one loop, and fewer wake-ups](transport.md)
- [A node checks whom it has reached](whom-a-node-has-reached.md)
- [The codec: records stay, and the bytes become Protocol Buffers](message-codec.md) (superseded in part)

## Input

- [Parsing by prediction](parsing.md)
- [Reading input as its senders mean it](reading-input.md)
- [Fuzzing writes to their widths](fuzzing-writes.md)
- [Two spellings of one name](names-that-clash.md)
- [The shapes that were slowest](ingest-shapes.md)
- [Remote write with 15 labels a series](remote-write-labels.md) (superseded in part)
- [Not parsing the labels of a known series](known-labels.md) (superseded in part)
- [Import, OTLP, CSV and Parquet](import-and-export.md)
- [Which series an OTLP point is in, and an export that copies exactly](otlp-identity-and-exact-copies.md)
- [OTLP's names as they are sent](otlp-names-as-sent.md)
- [A large OTLP batch, logged whole](otlp-batches-whole.md)
- [Lines without a timestamp, and timestamps without a unit](untimed-lines.md)
- [OTLP and Parquet without an object for each point](otlp-and-parquet-speed.md)
- [One replica of an HA pair at a time](ha-pairs.md) (superseded)
- [HA pairs: one rule that goes by timestamps](ha-pairs-by-timestamps.md) (superseded in part)
- [HA pairs: a fixed rank between copies, its upgrade, and scans beside a pair](rank-of-copies.md)
- [A correction is a sample of the replica that it corrects](corrections-and-skew.md)
- [Revisions: corrections that outlast resends, read as later sources](revisions.md)
- [HA pairs: a change of the replica label](ha-pairs-changes-of-label.md)
- [Limiting a sender](limits.md)
- [Charging what input can grow](heap-charges.md)

## The log

- [One journal for each log node, and what a byte costs there](log-journal.md)
- [Replay by region: extents and slots, and no Raft log on disk to read](log-index.md) (superseded in part)
- [Replay: regrouping, and a recovery that cannot feed itself](replay.md)
- [Fewer, larger log nodes](large-log-nodes.md)
- [One dead log node and one restart](log-quorum.md)
- [Log recovery: every start, both peers, the best whole log](log-recovery.md)
- [Rejoining without a dead peer, unreadable sectors, and topics that stand alone](log-rejoin.md)
- [Scrubbing the log](log-scrub.md)
- [A log that is behind the store](log-behind-the-store.md) (superseded in part)
- [A forced recovery asks instead of guessing](forced-recovery-asks.md)
- [Writers as witnesses of a rollback](rollback-witnesses.md)
- [Closing the door before the log's disks are full](full-log-disks.md)
- [A log that is short of bandwidth](starved-log.md)
- [An overloaded log is not a faulty one](overloaded-log.md)
- [The day that fell behind and stayed there](collapse.md)
- [A busy machine is not a faulty one](busy-or-faulty.md)
- [Pruning a topic's members](pruning-members.md)

## Regions

- [One lifecycle for a region](region-lifecycle.md)
- [A move has no step-down](moves-without-step-down.md)
- [What moves cost other writes](moves-and-the-tail.md)
- [A new leader takes writes before it has replayed](writes-before-replay.md)
- [What an heir waits for](heirs.md)
- [Splitting regions](splitting.md) (superseded in part)
- [Rows without partition labels](rows-without-partition-labels.md)
- [The write buffer: rows in arrival order, not chunks by series](write-buffer.md) (superseded in part)
- [One memory budget, and a hot region that suffers alone](memory-budget.md)
- [Followers' memory while the store is down](followers-in-an-outage.md)
- [Who waits for a hot region](hot-regions.md)
- [Flushed files wait on the node's disk](spilled-files.md)
- [Leading without the store](leading-without-the-store.md)
- [Starting without the store](starting-without-the-store.md)
- [Whom a hot region holds back, and how long an outage may last](whom-to-hold-back.md)
- [What flushes cost with 12,000 regions](cost-of-flushes.md)
- [12,000 regions on three nodes](many-small-regions.md)
- [A flood that light writers do not notice](floods.md)
- [Floods, new leaders, and a link that carries one object at a time](floods-and-new-leaders.md)
- [A simpler control of the write buffer lost](simpler-write-buffer.md)
- [A quota in the log for a region that cannot flush lost](quota-in-the-log.md)
- [What heavy work still cost its neighbours](neighbours-warm.md)

## Files and the object store

- [The file: by metric, with shared times, read in place](file-format.md)
- [The formats of level 4, designed together](formats-of-level-4.md)
- [The formats of level 6, designed together](formats-of-level-6.md)
- [Volumes, and the list of files](volumes.md)
- [The dense coding, and why half of VictoriaMetrics is out of reach](dense-coding.md)
- [Chunks of long strings](long-strings.md)
- [Compaction merges only neighbours](compaction.md) (superseded in part)
- [Serials, and settling days into months](settling.md)
- [Erasures and splits of an old region](chores-of-old-regions.md)
- [A merge writes a file for each range of keys](merge-by-key-range.md)
- [An S3 client whose deadlines work](s3-client.md)
- [One window of calls to the store](one-window.md)
- [What an answer from S3 proves](s3-answers.md)
- [Cold reads behind a slow store](cold-reads.md) (superseded in part)
- [What a move costs the object store](moves-and-the-store.md)

## Reads

- [Reading each region exactly once](read-protocol.md)
- [Pushing queries down](query-push-down.md)
- [A subquery drops names as a query does](dropping-names.md)
- [Where a query's time goes](query-latency.md)
- [The result cache: on the storage node, by region and step](result-cache.md)
- [Overload by reads](overload.md) (superseded in part)
- [Results that outlive a move describe only files](results-that-outlive-a-move.md)
- [The tail of long reads, and the fixed cost of a scan](tail-of-reads.md)
- [A small read's cost follows its matches](small-reads.md)
- [Long queries queue, and short ones pass](query-admission.md) (superseded in part)
- [What a query's text can cost](query-input-limits.md)
- [Fuzzing reads at their widths](fuzzing-reads.md)
- [Streaming a series](streaming-exports.md)
- [Making exports and read-backs faster](export-speed.md)
- [A small query in a storm of large ones](glances.md) (superseded in part)
- [Queries on a month of uneven meters](meter-queries.md)
- [A year of meters, from the bytes to the answer](long-scans.md) (superseded in part)
- [Patches in place of Rice codes, and steps in blocks](patches.md)
- [What the day's reads cost](fresh-reads.md)
- [How a burst of reads held up writes](read-bursts.md)
- [Wide scans of recent data](wide-scans.md) (superseded in part)
- [A write buffer in columns, and scans by key numbers](buffer-in-columns.md)
- [What a point costs after its commit](after-the-commit.md)
- [Lists that fit, and ranges read from the newest write back](lists-that-fit.md)
- [Scans in the order of keys, and files' ends decoded once](scans-in-key-order.md)
- [Reads from the page cache](reads-from-the-page-cache.md)
- [Joins, and queries that do not fit](joins.md)
- [Local days and calendar months](calendar-steps.md)
- [Bills that are right or refused](bills.md)
- [Bills for a whole fleet](fleet-bills.md)
- [A lookback for each selector](lookbacks.md)
- [Exports of a query's result](exported-queries.md)
- [Copies of rollups: carried whole, or refused](flattened-rollups.md)
- [Queries that list a whole fleet](long-variables.md)
- [A storage node that wakes from a suspension](woken-storage-nodes.md)

## Removing and restoring

- [Rollups](rollups.md)
- [Retention that no flag or clock can advance](retention.md) (superseded in part)
- [Expired points leave oldest file first](expiry-order.md)
- [A cutoff moves back only behind a delete](lapses-as-deletes.md)
- [Deletes](deletes.md) (superseded in part)
- [What a removal takes](what-a-removal-takes.md)
- [The order of operators' changes](order-of-changes.md) (superseded in part)
- [A change of the settings runs once](changes-run-once.md) (superseded in part)
- [A delete without an id runs once](deletes-without-ids.md)
- [Deletes and restores that are refused](refused-removals.md)
- [A purge waits out the uploads in doubt](uploads-in-doubt.md)
- [Whose lease a change waits for](who-may-serve.md)
- [Many erasures, and what a purge reaches](erasures.md)
- [The audit remembers each delete](deletes-in-the-audit.md)
- [Backup and restore](backup.md) (superseded in part)
- [Damage in a backup, and holds](backup-damage-and-holds.md)
- [Restoring points, and applying erasures](restore-and-erasures.md) (superseded in part)
- [Whose backups these are](backup-tokens.md)
- [What a restore asks, prints and never does](restore-asks.md)
- [Matching many selectors](selector-index.md)

## The controller

- [Noticing a dead node in a second, without false alarms](failure-detection.md)
- [Sick nodes, safe failovers and regions that kill](sick-nodes.md)
- [Setting slow machines aside](slow-nodes.md)
- [Balancing without ping-pong, and without looking at every region](balancing.md)
- [Regions with their topic's neighbours, or spread evenly](region-placement.md)
- [Telling processes apart](node-identity.md)
- [The controller of 0.3.0, measured](controller-runs.md) (superseded)
- [A burst is not load](bursts.md)

## Operating

- [Rolling upgrades: a format level in the object store](format-level.md) (superseded in part)
- [Old releases: their data opens, and their nodes do not run](old-releases.md)
- [Level 4 goes, and what it stored](level-4-goes.md)
- [The day beside 0.9.0, after the work on speed](the-day-beside-0.9.0.md)
- [The compiler left trained methods out, and ignored their profiles](warm-up-and-profiles.md)
- [Tidewire's day at full size, through its faults](the-day-through-its-faults.md)
- [Nodes that lack CPU](starved-nodes.md)
- [Slots for each node, or windows at the gateway](slots-or-windows.md)
- [The log overwrites its dead files of runs](reused-runs.md)
- [What an heir fetches first, and a small cache with moves](heirs-reads.md)
- [Ten answers a second, where one was meant](fewer-answers.md)
- [What the controller added to large faults](control-in-large-faults.md)
- [Catching up after a stall](catching-up.md)
- [The store's calls, against the least](calls-to-the-store.md)
- [What a quarter of the day costs on three storage nodes](a-quarter-of-the-day.md)
- [Level 5 goes](level-5-goes.md)
- [Security: what is proved, and what it costs](security.md)
- [Starting and stopping a local cluster](local-cluster.md)
- [Alerts through other people's evaluators](evaluators.md)
- [Moving in: large batches, deltas, and what is left out](moving-in.md)
- [Reloads, containers and the chart](containers.md)
- [The console: say the cause, and keep still](console.md)

## Testing

- [The simulator, and how we know that it can fail](simulator.md)
- [Cheaper seeds, and planted bugs that name their scenario](seeds-and-planted-bugs.md)
- [The fault suite on real processes](fault-suite.md)
- [Finding the tests that fail only sometimes](flaky-tests.md)
- [An independent check of level 4](promise-check-of-level-4.md)
- [An independent check of the write path](promise-check-of-the-write-path.md)

## Bugs

- [Suspected faults, which have no script](suspected.md)
- [Limits that have no fix](limits-without-a-fix.md)

[Each bug has a note](bugs/README.md) in a folder of its own. These records go across many of them:

- [HA pairs: store both replicas, and choose when reading](ha-pairs-at-read-time.md) (superseded in part)
- [Checks that had been eased](stricter-checks.md)
- [The promises against the manual](promises-against-the-manual.md)
- [A newcomer's trial of the manual](newcomer.md)
- [What 0.6.0's fixes cost on the write path](write-path-cost-of-0.6.0.md)
- [The write path of 0.7.0 beside 0.6.0](write-path-of-0.7.0.md)
- [An independent check of 0.7.0](promise-check-of-0.7.0.md)
- [An independent check of 0.9.0](promise-check-of-0.9.0.md)
- [Independent tests for 0.8.0](tests-for-0.8.0.md)
- [Independent tests for 0.9.0](tests-for-0.9.0.md)
- [Applying a large entry in slices](large-entries.md)
- [Whose body is refused when memory runs out](request-memory.md)
- [A bucket is an interval](buckets-as-intervals.md)
- [A spelling belongs to a series](spellings-by-series.md)
- [Files record spellings](spellings-in-files.md)
- [Checks of eased tests](eased-tests.md)
- [Each alert on its fault](alerts-on-their-faults.md)
- [A JSON line says which label is its replica](replicas-in-lines.md)
- [A table is data, and no cache](tables-are-data.md)
- [What 0.8.0's fixes cost](cost-of-0.8.0.md)
