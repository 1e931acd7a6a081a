# Status was silent on a lost table

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** Reads and writes of a region failed for a minute, while `status` called it active and listed no problem.

**Cause.** The leader only logged why its replay waited. So it did for an entry that every replica lacks, and for a lost data file.

**Fix.** b5f0dcf1. A leader's report has the cause. The region is then `blocked`, and a problem names the objects or the entry. A node also reports a data file that a read or merge has found lost, until that read succeeds or ten minutes pass.

**Test.** `LostObjectsTest`.

**Cost.** Two fields in the status of a storage node.

**What is left.** A lost data file is not named until something reads it, and each node names one at a time.
