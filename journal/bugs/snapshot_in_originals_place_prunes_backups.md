Superseded by [backup tokens](../backup-tokens.md).

# A copy in the original's place prunes its backups

**Found by.** The work on [snapshots](snapshot_prunes_originals_backups.md), as what its fix leaves. The script of this name shows it on real processes.

**How it shows.** A snapshot of a running cluster is started under the original's path, after the original has taken a point and been backed up. Once it has flushed more often than the original, its backup is accepted, and `--keep 1` deletes the only backup of that point. By reading, the same goes for a copy elsewhere whose original the command cannot read, and for any copy behind a gateway of 0.5.0.

**Cause.** `backup` tells a copy by a start that the latest backup noted, or by the original's store. Here the original made no start between the snapshot and its backup, and its store is out of sight.

**Tried.** Comparing with the store that was backed up, which fixed the copies that lie beside a readable original and cannot reach these.

**Not tried.** Each backup could leave a random token in the cluster's store and note it in the target, and refuse a cluster that lacks the latest. That needs a new stored object and a new write through the gateway, for which there was no time. It would catch every copy that is older than the latest backup. A newer one whose original is out of sight is the same as a move in all that the command can see.

**Until then.** Give a copy another `--to` before it runs.
