# Tests that were eased, or failed by chance

A review listed tests that had been eased for 0.7.0 or earlier. Someone who had no part in those changes put each stricter form back and ran it.
The machine had 32 cores and load averages of 60 to 250. [Another record](tests-for-0.8.0.md#tests-and-scripts-that-were-changed) has c29d701d.

## Eased tests

| Change | What was run | Verdict |
| --- | --- | --- |
| Repeated scans cost the simulated storm nothing (1aa58273) | 40 storms with every repeat charged. One did not recover | **It hid [a bug](bugs/reminder_runs_scan_again.md),** now fixed. Every message with a task is charged again |
| Any read may fail in chaos and in faults of the store | The failed reads of 410 runs of 12 scenarios were listed, and the known case was tried on real processes | **It hid [a bug](bugs/full_buffer_fails_reads_in_outage.md),** which now has a script. The excuse stays, since chaos takes quorums away. 77 reads failed, nearly half of them as exports that were cut short, and they were not traced one by one |
| A held region's refusals are excused | 200 seeds with no excuse. Three failed | **Too wide, and it hid a gap in the manual.** The one that was traced is the deliberate slowing of heavy senders (fa46aa59). Refusals are now excused only if the region was slowed and never closed |
| A cut link's changes of settings were left out | 135 seeds with a change every 4 s, and a check that no ready gateway lacks a finished one | All passed. **Restored.** The [late verdict](stricter-checks.md#what-they-found) that had failed one run did not recur, and nothing was done to fix it |
| A split's clean-up lost its overall deadline (ea6bda75, 3c21c592) | 250 runs with splits, each with the former 80 s for all files together | All passed, so it hid nothing there. The reason for the change stands, but the wait could go on for ever. **It now ends after 400 s.** Settled files that are in use must stay, by design |
| Fault tests switched settling off (7fda595e) | Their 66 cases with settling. Four failed | No bug: see below. **`BackupTest` and `MassFailoverTest` now run both ways** |
| No test deleted a half-exported file (7690a1e9) | The new `VanishedFilesTest` deletes the files under a stalled export | It breaks off, as it must. The changed scenario is stricter than the old one, which can no longer run |
| Five scripts were deleted (dbb1e12f, 5b217b3b) | All five, unchanged, with 0.7.0 as the earlier release | All hold. For two that says little, since they were about data of 0.5.0 |
| A backup's slow spell ends after a minute | 64 restores, 24 of them with splits, with a spell of 20 minutes | All passed, and the longest backup took 32 s. None had twenty regions. The cap stays: a store that copies more slowly than it is written can hold up any backup |
| Missed limits on pauses passed on quieter reruns | `move-freeze-leader`, once, at a load average of 120 to 150 | **The miss is real:** 5.3 s against 2, with every answer right. That fits the fivefold wait while most nodes are short of CPU, which keeps starved nodes from being failed over. It was not changed, and is now among the known issues, without a script |
| `GatewayNodeTest`'s lagging nodes got a quarter of the rows (316236539) | Both sizes, with and without the gateway's test for lagging nodes | Both pass, so it hid nothing. **It is stricter:** only the smaller size fails without that test, since the larger fills the gateway's memory |
| `StoredResultsTest` compares again if two uncached reads differ (a2ca4ee64) | Seeds 0 to 14 | It still ends in an exact comparison, but excused any change between reads. **It now does so only once a retention is set.** All passed |
| The simulator restarts a node whose start without the store was outdated (0edb3887f) | Nothing: it was read beside `DeferredStart`, for 0.10.0 | **It hides no wrong exit of a node that could have gone on.** It restarts only one that is still unstored, and whose store has a later start than its directory that is not its own. Such a node must end. One that ends with its own or its last start on record stays down and fails the run. It does not ask why the directory is behind, and the wait for readiness may now take twice as long |

**The four cases that failed with settling.** One counts pruned objects, and one compares files' names, and passes if it asks for the newest manifest's. One wants no further checkpoint, and got the new leader's own.
The fourth looked like a hang, and a first guess, that a second slow manifest was being read, was wrong. The old leader's settling told it of the claim, and with no controller it claimed back, as it should.

**What the deleted scripts left in the manual.** The limit on remembered spellings got scripts again in 39b83579. A copy that is newer than the latest backup and has the original's very path still passes for it.
It then has every token and all that was backed up, so nothing that `backup` can see tells it from the original.

**Not done for the held region.** Without the slowing, the traced seed passes. But a flood would then use up the region's half of the log, and close it to light senders too.

## Failures by chance

"Starved" means that the test and its whole cluster shared two cores with that many busy loops.

| Test | Cause | Change |
| --- | --- | --- |
| `RunTest`'s seed that had to fail | It had shifted again. Both recorded storms were traced on builds where they fail. Each bystander waited for a long scan's place on a node, while the run's own panels, which ranked as *rules*, kept those places busy. That order is the promised one, so the workload was wrong | In a storm those panels have low priority. The limits are the same, and the pinned seed is gone. 40 storms passed, which is too few to show that a failure of 1 in 400 is gone |
| `queued_read_frees_old_rows` | The bug is still there. The script counted on 40 s for a region's five files, and they took 20 | Each fetch takes 8 s. It shows the bug again. Its control holds |
| `MemoryBoundTest` | Not its margin: a node slows nobody below 60%, and with the store down it frees nothing. But the test took any 503 for a full buffer. Starved by 10 loops, it measured at 4% | It waits until the node holds writes back, and then for a further refusal. That passed with 10 loops |
| `QueryApiTest` | It passed with 2 loops. With 24, its first write, of 1 MB to a cold gateway, got "left the request unread for too long" | It loads the same lines in small requests, each of which must get 204. That passed with 24 loops |
| `DurableIngestTest` | It passed with 2 and with 10 loops. With 24 it got the same refusal: the cluster could take 10,600 points a second, and was sent 30,000 | None. That is overload, and 503 is the right answer. The test needs about one core |
| `PromiseCheckTest` | None found. At a load average of 245 its first case passed, with pauses of at most 3.0 s where 10 are allowed | None |

**Left.** At a load average of 230, a whole CI run also met refusals in `DurableIngestTest`, `SlowClientsTest`, `WritePauseTest` and `BackupAndRestoreTest`. Only one of them printed the text, which was the same.
They send at a fixed rate and allow no 503, so they still need a machine that is not overloaded several times over.

**Weighed and not done.** A gateway refuses a request that it has not begun to parse after 2 s, though it admits one for 4 s. To parse small ones until 4 s would end some of those refusals.
But it would also let a write that a pause held up for 2 to 4 s follow its correction.

## The raise to format levels 6 and 7

Someone who had no part in adaec16e judged its changes to tests, from the diff unless a run is named.

| Change | Verdict |
| --- | --- |
| `FeatureTest` exempts three classes | Weaker, and narrowly so: one feature, with one condition in each class. Four tests need them to store unranked data |
| Cases of `AnchoredTest`, `LateChangesTest`, `StoredResultsTest` and `JsonLinesTest` were removed | Sound. Each tested a cluster below level 6, where this release does not run. What they asserted after the finalize stays |
| `SavedClusterTest.aRequestKnowsOfAFinalizeThatDiedHalfway` was removed | Its gate is gone, but level 7 has no such test. By the code, `closed_through` is refused for up to 5 s after such a finalize, which is safe |
| Six scripts go from an earlier release through 0.9.0 | As strict. Their old data and verdicts are the same |
| `late_delete_during_upgrade` expects 204 for 503 | Right at level 6, but it checked nothing there. It now wants the doubts in the audit before the finalize, and holds |
| `backlog_before_finalize_undoes_correction` and `import_before_finalize_undoes_correction` | Their verdicts are the same, but they now start at level 6, so they no longer meet their first triggers. No cluster of this release can |
| `replica_delete_skips_damaged_file` | **The raise broke it.** When run, its setup failed, since at level 6 a replica replaces no point. It has since been made to start on 0.8.0 |
