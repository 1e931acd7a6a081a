# `--keep` deleted another store's files

**Found by.** An independent test of the object store, on real processes.

**How it showed.** A cluster or a store of backups lay at `PLACE/backup`. `backup --to PLACE --keep 7` exited with 0, and had deleted its data files. 0.5.0 did not do that.

**Cause.** The prune took every key under `backup/` with a name like a region's object for its own, though no backup puts a data file there. An inner cluster's manifests also have the very keys of the backup's copies, and the claim did not look for one.

**Fix.** cfd49caf. Only manifests count under `backup/`, and only data files under `regions/`. A target with a cluster in `backup/`, even an unfinished one, is refused. A store of backups there shares no key, and stays allowed.

**Test.** `CopyBesideOthersTest.pruningSparesAStoreOfBackupsInTheTargetsFolder` and `aTargetWithAClusterInItsFolderIsRefused`, which fail without the fix.

**Cost.** Two more small reads for each backup. A target with a cluster in that folder, which 0.5.0 took, needs another place.

**What failed, and what is left.** The folder is checked when a run begins. A cluster that is made there during a target's very first backup is seen only by the next.
