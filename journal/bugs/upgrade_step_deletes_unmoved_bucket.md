# The step for a renamed bucket deleted it after a failed export

**Found by.** An independent test of upgrades, which followed the changelog to the letter.

**How it showed.** The step was `export | sed | import`, "and if that succeeds, delete". With a storage node down the export failed, the pipeline exited with 0, and the delete took all 100 series.

**Cause.** A pipeline has its last command's status, and an import of nothing succeeds.

**Fix** (f37b2e9e). The step goes through files, joined by `&&`.

**Test.** `RenamedBucketStepTest.itFailsIfItsExportDoes` runs the changelog's own text, and failed on the old. The script holds.

**Cost.** The bucket needs room on a local disk, twice.

The finder also read that a later purge makes the step's delete an erasure, so that older backups restore without the bucket. The step now says so, and asks for a backup.
