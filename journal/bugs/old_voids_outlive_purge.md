# Open: voids of 0.6.0 keep an erased series' labels

Found by an independent test of the upgrade to 0.7.0.

**How it showed.** A pair's series was deleted under 0.6.0, and purged after the upgrade. Its labels stayed in the store, and in listings.

**Cause.** 0.6.0 wrote a void just outside the range, and a purge looks only at what its tombstone covers.

**Test.** The script `old_voids_outlive_purge`, which is expected to fail. It now takes the stopped upgrade.

**Not yet tried.** A purge could drop series that have only voids.
