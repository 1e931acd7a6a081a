# The simulator, and how we know that it can fail

## The problem

Last-write-wins forgives almost everything: a write applied twice looks like a write applied once. And
the faults that matter sit between two steps of a protocol that are a fraction of a millisecond apart,
where a test on real processes cannot aim.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What is checked? | A general linearizability search; rules over unique values | Rules. Each batch has one point of its own, which shows whether it is present, and overwrites contested points with its id. Every rule is then a loop over one region's reads, so all reads are checked |
| How are steps aimed at? | Hooks in production code; a list of message types; rarity | Rarity. A message triggers a fault with a chance that falls with how often its type has been seen. It needs no hook, and covers a new message type without being told |
| All faults in every run? | Yes; a random subset | A subset. With everything on, the cluster is mostly down and little is written |
| Blocking calls | An asynchronous disk and store; blocking calls inside jobs | Blocking, which keeps production code plain. The price: a job runs whole, so races between a job and its loop are not simulated. A power loss can still strike between two calls of a job |

## What the seeds of 0.7.0 hold

Schemas come and go, and in half the seeds the regions' tables start again within seconds. A seventh of the seeds of chaos and moves finalize an upgrade midway.

One seed in eight is `CROSSED_CHORES`. These take in turn the 49 ordered pairs of delete, retention, backup, restore, split, move
and a slow store, and begin the second at a random step of the first. The operator's calls are held up in a paused gateway, a paused
controller, the network or the store, and are given up and then repeated or undone. Some deletes come 130 at a time, and the controller dies before it answers them. Every backup is restored. A run that removes
points ends by erasing a label, and searches every object and disk for it.

In half the seeds of chaos, moves, cuts, late frames and deaths, an HA pair writes too, at times with equal timestamps. Each replica has queues that stall apart, and dies now and then, maybe in mid-scrape. At the end each replica's own copy is read too.
Every region must acknowledge some of it. `EachScrapeShowsOnce` demands that a leader's read shows each scrape that either had acknowledged, and that no read shows one twice.

Panels are refreshed throughout, from leaders and followers. Each goes in one request with a twin that no cache has seen, so both read the same snapshots, and
`CachesChangeNoAnswer` demands equal answers.

`ROLLUPS` has old readings rolled up, in half its runs twice, during chaos or a restore. Queries of whole buckets must give what the raw points would.

A write's deadline leaves out only the time for which its own gateway was paused or dead.
What a failed read had shown must have been written, and not refused. Where no more than a failover is at stake, `NoReadFails` allows only an export that its storage node cut short, and reads of a held region.

`IndexesChangeNoAnswer` exports and lists new series by their labels as they are acknowledged, and compares that with an export that leaves an index nothing to rule out.

## What it found

The first 4,000 seeds had 50 failures, of five kinds.

| Seeds | Finding | Fix |
| --- | --- | --- |
| 6 | A follower showed a write, and a later leader read lacked it: the log had committed it, but the leader had not heard. No promise covers an unacknowledged write, so the checker was stricter than the promises | We fixed the system all the same. A confirmation now carries the next sequence, and the read waits for it. Over TCP the commit's notice comes first, so it should not wait in practice |
| 3 | After an empty disk, two replicas copied from the third for ever. A restarted replica had forgotten that it had trimmed entries under a checkpoint still in its tail | Trim floors are durable before any file is deleted |
| 2 | With no traffic, a flushed topic stayed over twice its budget | A segment that only an old image held is freed |
| 23 | With no fault at all, a write waited a second. One burst made the log signal pressure, and clients believed it for a second | The notice lapses after half a second |
| 16 | A node sent to the empty address of the owner of a region never claimed | It no longer does |

A later run of 5,000 had 108 failures, all in the scenarios that limit pauses. Those we traced were
the log's pressure signal again; they went once it signalled only a backlog that lasts. Our first reading
was that the test's tiny tail was to blame, and that the scenario should get a larger one. Leaving
the test alone was right: the signal really was too eager.

The first long run, of 105,400 seeds on what we took for the final code, found two more things.

- **One process ran out of heap.** We suspected a scan that never ended. It was the simulated disk: a
  cache never syncs its directory, so every state of it was remembered, with every deleted file.
- **Seed 1136457 deadlocked.** Three nodes' memory was full of followers' buffers. Only a leader's
  flush frees those, and each leader was waiting for memory to replay before it could flush. No answer
  was wrong, but writes were refused for good. Followers now drop their buffers when a leader on their
  node has no room. It had passed over 130,000 earlier seeds, and showed only because the fix to the
  disk changed the random draws.

## Planted bugs

`sim/bugs/` has 18. The first attempt, at 300 seeds each, showed where the simulator was blind.

| Bug | First attempt | After |
| --- | --- | --- |
| A log leader confirms without a quorum | Missed | 8 of 500 |
| A region's leader ignores the confirmation | 1 of 300 | 14 of 1,000 |
| Marks are not in the manifest | 1 of 300 | 32 of 1,000 |
| No resend mark | 1 of 300 | 5 of 1,000 |

Random splits almost never leave a stale log leader, a stale region leader and a gateway together, and
a cut-off log leader resigns before a failover is done. So we added a fault in which the three sleep
through the split, and one that loses only acknowledgements. We guessed that this would catch the first
bug, and it was still missed in 1,000 seeds. It took reads at the moment of waking, and a check of each
confirmation on the wire.

At commit `199e84f`, `sim/plant-bugs 1500` caught all 18:

| Bug | Seeds that failed | Bug | Seeds that failed |
| --- | --: | --- | --: |
| `ack-before-commit` | 1,448 | `no-resend-mark` | 12 |
| `ack-before-fsync` | 36 | `old-file-wins` | 1,436 |
| `commit-without-quorum` | 78 | `parts-out-of-order` | 599 |
| `confirm-without-quorum` | 16 | `read-before-replay` | 115 |
| `marks-not-in-manifest` | 61 | `refuse-after-sending` | 20 |
| `no-directory-sync` | 315 | `sweep-ignores-epoch` | 55 |
| `no-fence` | 1,073 | `trim-one-too-far` | 817 |
| `no-fsync` | 1,410 | `unfenced-checkpoint` | 446 |
| `no-read-confirmation` | 29 | `vote-on-empty-disk` | 7 |

The rarest fail about one seed in 200, so the 300 seeds of `mvn verify` can miss such a bug. Run a few
thousand after changing deciding code.

After the deadlock's fix (`52828b1`), `sim/simulate 2000000 100000` passed every seed: 394 simulated
hours, 34M acknowledged writes, 11M reads and 2.3M moves.

## The long runs of 0.4.0

| Run | Failed | Why |
| --- | --: | --- |
| 50,000 seeds at e5b7f75a | 3 | A learner that never became ready (35bc34df), a fenced leader that nobody noticed (47a26a6f), and a twin that the scenario let outlive a restore |
| About 59,000 seeds with splits | 3 | All `ROLLED_BACK_LOG`: one waits for an operator that the script never sends, and two are the case below |
| 50,000 seeds at 43049664 | 1 | 6593740, the case below |

In that case every log disk goes back by under 10 s, with no flush in between, while the other nodes run on. The store has no trace of that, so
the topic served, and a writer stopped on an invariant when the log refused its checkpoint. [The writers are now witnesses](rollback-witnesses.md).

Of 68 planted bugs, 67 were caught at 8554556b. `backup-gives-up-on-merge` survived 1,920 seeds; only `BackupTest` covered it, until [the simulated backup was made to stall](backup-damage-and-holds.md#the-simulator).

## Known kinds of fault

These have shipped in similar systems. Each has a scripted test beside the random runs.

| Scenario | Module | Test |
| --- | --- | --- |
| A region moves to and fro, with flushes between | `storage` | `MoveTest.backAndForth…` |
| Catch-up on a silent, trimmed topic | `storage` | `MoveTest.catchUpOnASilentTrimmedTopic…` |
| Orders arrive twice, or together | `storage` | `MoveTest.repeatedAndRivalOrders…` |
| The fence misses one replica | `log` | `FenceTest.anOldAppendIsRefused…` |
| The old leader wakes after a trim and restarts | `log`, `storage` | `FenceTest.anOwnerThatWakes…`, `MoveTest.aWokenLeader…` |
| The only good copy is cut off | `log` | `RecoveryTest.theTopicWaits…` |
| The sender of a snapshot restarts or dies | `log` | `StaleSnapshotTest` |
| A corrupt record | `log` | `RecoveryTest.aDamagedEntry…` |
| An append is resent, or its reply lost | `log`, `storage` | `FenceTest.anAppendWhoseRepliesAreLost…`, `ResendTest` |
| A crash at each step of a flush | `storage` | `ReplayTest.aCrashAtEachStep…` |
| A backlog larger than memory | `storage` | `ReplayTest.aBacklogOfManyBudgets…` |
| Indexed replay after a restart | `log` | `TrimTest.replayAfterARestart…` |
| Idle regions move while trimming runs | `log` | `TrimTest.idleRegionsMove…` |
| A region that cannot flush | `log` | `TrimTest.regionsThatCannotFlush…` |
| Flushes fail, then heal with no traffic | `storage` | `MemoryTest.whenFlushesFail…` |
| A slow reader holds frozen buffers | `storage` | `MemoryTest.slowReaders…` |
| A read right after each acknowledgement | `storage` | `ReplayTest.aReadAfterEachAcknowledgement…` |
| A half-applied batch | `lsm`, `storage` | `WriteBufferTest.otherThreadsSee…`, `ReplayTest.aFollowerShows…` |
| Deposed at each step of a compaction | `storage` | `FilesTest.aLeaderDeposed…`, `aCommitWhoseReplyIsLost…` |
| A slow scan through a clean-up | `storage` | `FilesTest.aSlowScan…` |
| An upload fails or loses power | `storage` | `FilesTest.aFailedUpload…`, `powerLossAtEachCall…` |
| A correction, through any merge | `lsm` | `CompactionTest.aCorrectionOfOneField…` |
| A truncated request, then a good one | `ingest`, `system-tests` | `aCutBody…`, `WriteEndpointsTest.aRequestThatBreaksOff…` |
| A sample that can never be stored | `ingest` | `RemoteWriteTest.aSeriesThatCanNeverBeStored…` |
