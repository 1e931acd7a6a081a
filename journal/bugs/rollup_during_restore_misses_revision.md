# A rollup in the middle of `restore --match` lost a correction

Suspected when revisions were built, and shown by an independent test. A meter's sum was 101,000, and 100,000 after a restore that exited with 0.

**Cause.** A rollup takes for granted that its times get no more writes, but [a restore writes there](restore_match_refused_for_rollups.md). It sent a series' plain readings, and then each revision, in requests of under 1 MiB. A rollup between two of them made a bucket of the readings, and a raw point inside a bucket does not count.
Rollups run after a change of the rules, and each time an eighth of the raw period has passed.

**Fix.** Where the receiver may roll a series up, its revisions are sent as one, with the values that show, in the order of time. Any start of that is a right bucket. `max_revision` is refused at those times, so no read is lost.
The restore scans those times once more, and only in regions that have such a series.

| Other way, judged on paper | Why not |
| --- | --- |
| The highest revision first | Its bucket would hide the plain readings between two corrections |
| A series' keys in one request | Proxies limit a body to 1 MiB, which is some 30,000 readings |
| A restore holds rollups off | It would mend pairs too. But it needs a setting that nodes confirm, and an end for the hold of a restore that has died |
| The command makes the buckets itself | It would mend pairs too, but rollups are made of whole files, so one meter would cost its region's history |

**Test.** `BackupScanTest.whereTheReceiverRollsUpRevisionsComeAsTheyShow`, and the script, which failed before the fix.

**What is left** (`rollup_during_restore_misses_pairs_correction`). A pair's copies cannot be sent as one, since [that fakes resets](restored_raw_pair_fakes_reset.md). They need one of the last two ways. By reading, a revision can also be missed at times whose grace ends during the restore.
