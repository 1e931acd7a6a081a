# No fix: the audit's digests can be guessed

Found by an independent test of erasure in 0.7.0. The script `audit_digests_are_guessable` is expected to fail.

**How it showed.** An erased six-digit customer number was found again from its audit line in two seconds.

**Cause.** The digest is one SHA-256, with its salt beside it.

**Why no other digest helps.** A restore promises to leave out what a cluster has erased, from any backup, and needs only that backup and the cluster's store. That includes the backups of another cluster, and those from before an upgrade.
So whoever can read the store can put every candidate into a cluster of their own, back it up, restore it with `--erasures-from`, and see which one is missing. That needs no digest, and works whatever form the record has.
While that promise stands, the record must confirm a guess.

| Option | Against it |
| --- | --- |
| A slow hash | A restore hashes every stored value, and a fleet has more meters than there are six-digit numbers. It would take longer than the guessing |
| A short digest, which many values share | A restore would delete those other customers too |
| Leaving the salt out of the listing | The script would hold, but the same token reads the store's pages |
| A key from `--secret-file` | Backups have no secret, a local cluster has none at all, and changing it would bring erased points back |
| A salt that each purge replaces by its own hash | See below |

The last is the only one that hides the value. A backup keeps the salt of its day and can derive all later ones, while the cluster can no longer derive the earlier. But no backup of 0.7.0 has such a salt, nor has another cluster's,
so their restores could not apply any new erasure. That would bring erased points back, which is worse than a value that can be guessed. An operator could also no longer show that a given customer was erased. It was not built.
