# A short file failed a restore in spite of `--accept-data-loss`

**Found by.** An independent test of the operator's tools, on real processes at 835166c9.

**How it showed.** With a data file truncated, the restore exited with "ends before byte 170", with or without the option.

**Cause.** Reading past the end throws an `IOException`, as an outage does, and the file was still listed. So it counted as neither damaged nor missing.

**Fix.** 2aee8096. A restore compares the source's listed sizes with the manifest's, and a short file is a loss like any other.

**Test.** `BackupTest.aFileThatIsCutShortIsLeftOutOnlyIfTheLossIsAccepted`, which fails without the fix.

**Cost.** One listing of the source for each region.

**Not chosen.** Taking every `EOFException` for damage. S3 answers 416 for an empty object, and a failed read must never cost a sound file.
