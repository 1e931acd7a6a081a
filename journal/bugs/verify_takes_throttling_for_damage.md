# `--verify` took a failed read for damage

**Found by.** An independent test of the object store, on real processes.

**How it showed.** Three 503s for one file made it call a sound backup not whole, and advise deleting the file.

**Cause.** Every failure of a read counted as damage. On S3 a missing file fails in the same way.

**Fix.** cfd49caf. After a failed read the listing decides. A file that it lacks or shows short is damage. Any other is named apart, as `unread`, with the advice to keep it. The exit code is 1 for both.

**Test.** `CopyBesideOthersTest.aFailedReadIsDamageOnlyIfTheListingAgrees`, which fails without the fix.

**Cost.** One listing for each failed read. A bad sector is now under `unread`, not `problems`.

**What failed, and what is left.** Stopping at the first such failure was ruled out, since one bad sector would hide all other damage. A backup still copies again a file that it cannot read.
