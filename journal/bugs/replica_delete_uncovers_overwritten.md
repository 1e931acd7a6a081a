# A delete by replica uncovers an overwritten point

A point without the replica label is flushed. A replica overwrites it, and is then deleted by its label. The first value shows again. Had the two been in one buffer, or merged before the delete, nothing would show.

**Cause.** The two writes have different keys. Until a flush or a merge sees both and [writes a void](pair_correction_never_shows.md), the later point is the only record that the earlier one was replaced.
Any other delete takes both keys. One by replica takes only that record. 081fdddc mended the other half of the report, a void that an export showed as `null`.

**Rules that would remove the case.** All were judged on paper, and none was built.

| Rule | Why not |
| --- | --- |
| Copies never overwrite one another, and a fixed rank decides what shows | Either a pair's correction of older data never shows, or a correction of a pair's sample never does. What 0.6.0 stored would read otherwise |
| A delete by replica also takes unmarked points in its range | It loses corrections and older data that the selector spares |
| It takes those at the deleted samples' times | The same, for a correction that came after the sample |
| A flush voids what it overwrites in older files | Each flush of a pair would read older files, and 0.6.0's files have no such voids |
| A deleted sample always leaves a void | No purge would remove a replica's labels or times |

**A guard.** The gateway could refuse a delete that takes one kind of copy of a series that has both. A read cannot tell an overwritten point from none, so it would have to go by listings. That refuses every pair with a correction or with older data, and
races with writes.

**A lazy fix,** also on paper: a deleted point goes on replacing earlier ones until they are voids. That takes three changes, which must come together.

1. Reads and merges look for a point's rivals before deletes are applied. Today `ErasingScan` does not even list a piece that is wholly deleted.
2. No rewrite drops a point that was deleted by replica while an older file holds its loser. `ExpiryOrder` does the like for retention, by leaving expired points in place. A merge cannot leave deleted ones, since it mixes them with later writes that
   the tombstone must not cover. So merges, the rewrites after a split and those for retention rules would each wait for the purge, or take in every older file that shares their times. After a backfill that is a region's whole history.
3. The purge, which goes oldest file first, also rewrites a file that holds only losers, with the later files in view.

The first alone is small, and worse than the bug. The value would stay hidden at the delete, when someone looks, and come back at a later merge.

**The void that stays.** Where the two writes did meet, the void has the unmarked key, which the delete does not select. So the series stays listed, and its labels outlive the purge (`void_keeps_labels_after_purge`).
A merge may drop a void only if no older file has a point beneath it, which is the same knowledge that the second change needs.

**The fix** does the work once, at the delete, so that reads, merges and purges need no new rule. A delete by replica becomes a job of the compactor, which has the region's one right to replace files.
`PointsBeneath` walks the copies of each selected series that has both kinds, and finds what the deleted points had overwritten. The files that hold any are rewritten without it, and the same manifest gains the tombstone.
A void goes with all that lies beneath it, so the labels go too. The wrong guess above was that the tombstone has to come first: a delete may take effect at any time before its answer.

**Cost.** About 250 lines. Such a delete now waits for a compaction slot, reads the indexes of the files in its range, and takes a manifest of its own. Later deletes wait behind it. Other deletes are as before.
A file that is known to be damaged is passed over, since it would otherwise hold up every later delete.

The first version kept what it found for all series at once, and an independent test ran a node out of heap with 10M overwritten series in one region. The search now stops at a merge's heap, and goes on in rounds, each of which rewrites the files.
So the time grows with the square past about a million such series: 1.5M took 57 s with a killed node, and 6M had not ended after 150 s.

Ordinary merges of those files then ran out of heap instead, since `Overwritten` kept 260 bytes for each series. A row's fields now share their key and times there, and a node with the default heap lived through 10M such series. On a busy machine their delete had not ended after 5 minutes. That memory is smaller, but still has no bound.
Two tries at a script for it failed: a `--small` node lived through 200,000 such series with keys of 1 KB, and for 90 s through 12M with short ones.
The first try kept only a series' last chunk, which `PairReadsTest` caught.

**Test.** `PairsTest.aDeleteByReplicaUncoversNothingThatWasOverwritten` writes three copies at four times, with flushes, merges and deletes between, and compares every copy with a model after each step. All 8 seeds failed without the fix.

## In a restore

A restore applies later erasures to an older backup. It did so with a bare tombstone, and showed the backup as if the erased replica had never written (`restore_uncovers_what_erased_replica_overwrote`).
A forced recovery that makes up for a lost manifest did the same. We first thought that only the lazy fix could mend it, since a restore never writes to the backup. It needs only some place for a rewritten file.

| Option | Verdict |
| --- | --- |
| Leave the delete to the new cluster's leaders | On paper. It would take that cluster's first writes too |
| A tombstone for each point beneath | On paper. A selector cannot say that a series has no other labels |
| Hide the points in memory for `restore --match`, and rewrite for the others | On paper. Two mechanisms, and the first is bounded by the heap |
| **Run the leader's own search and rewrite** | Chosen. `MissedDeletes` serves all three callers. `restore --match` puts the new files in its temporary folder |

A restore that is run again must make the same manifests, byte for byte. So a new file's name comes from a digest of the manifest and the delete, and its size does not follow the upload's speed.
It has epoch 0, which lets the first leader sweep away what an abandoned run has left. The fix is about 250 lines.
`PairCopiesTest.noRestoreShowsWhatAnErasedReplicaHadOverwritten` tries both kinds of restore. No test takes a delete by replica through a forced recovery.

An independent check found that test as strict since the real 0.8.0 stores its replaced point: the assertions are the same, and would fail if nothing had been replaced. The same commit rightly removed `RevisionsTest.allOfItWaitsForTheFinalize`, whose gates went with level 5, and raised each level in `SavedDirectoryTest` by one.
The script `replica_delete_skips_damaged_file` broke once the last release was 0.9.0, in which a replica replaces nothing. It now writes with 0.8.0 and keeps the file away through the upgrade, with the same verdict.
