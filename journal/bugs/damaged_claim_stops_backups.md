# One bad bit in a claim stopped every backup

**Found by.** An independent test of 2aee8096, on real processes at ed22081c.

**How it showed.** With a flipped bit in the `cluster/claims/1` of a target, every backup failed with no remedy, and `--verify` passed. 2aee8096 brought this.

**Cause.** The claim was read first, and its damage ended the run, though the catalogs name the owner too. `--verify` read no claim. Damage to `backup/cluster-id`, which has no checksum, likewise passed for another owner.

**Fix.** e0ac8349. A backup stores the claim again if the target's latest catalog, or failing that `backup/cluster-id`, names its own cluster. `--verify` names a damaged claim. A sound catalog overrules `backup/cluster-id`.

**Test.** `BackupTest.aDamagedClaimIsNamedAndOnlyItsOwnerMendsIt` and `damageToTheOwnersNameStopsNoBackup`, which fail without the fix.

**Cost.** One more small read for each backup.

**What failed, and what is left.** `backup/cluster-id` is not rewritten, since a directory store knows its volume by those bytes. A damaged claim in the target of an unfinished `init` or restore still needs another store, as the message now says.
