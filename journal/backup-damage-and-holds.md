# Damage in a backup, and holds

Both came with 847da84. Timings are single runs on four cores of a machine at a load of 25 to 70.

## Damage

**The problem.** 0.4.0 trusted any copy that the backup before listed. With one byte of one copy changed, its next backup said
"18 were there already" and exited with 0, and the restore failed on that file.

| Option | Finds damage | Costs each run | |
| --- | --- | --- | --- |
| Read everything | At once | The whole backup | It is `--verify` |
| Compare sizes | Only a cut or replaced file | Nothing: the listing has them | Chosen |
| Keep each copy's ETag or time in a ledger | Any write to the file | A new format, and an object for each region | Not built |
| Read what was modified after the last catalog | Any write to the file, except during that backup | One listing | Chosen. Both times are the target's own, so no two clocks are compared |
| Read a share in turn, by the hash of the name plus the backup's number | Anything, within 7 runs | A seventh of the bytes | Chosen. It keeps no state, and a failed run uses up no turn |

On MinIO, 168 files of 46 MB: a first backup took 4.1 s, a repeat 2.9 s and `--verify` 2.5 s, most of each the command's start.

A copy that no backup lists is now read whole, where its last four bytes used to do. If it is bad it is replaced, unless its index has a
sound checksum of its own. Then it is another file under the same name, as two copies of one cluster write, and an older backup may need it.

**A wrong guess.** The rule about times assumed that the backup before had applied it too. On real processes, a byte was changed, 0.4.0
ran once more, and the new release then kept the file, which was older than that catalog. So after a catalog of 0.4.0 every copy is read.

## Holds

**The problem.** A region whose files are merged and deleted sooner than they are copied starts again, and each attempt has new
files to copy. The simulator had met this, and its backup had been made to speed up after a minute.

| Option | For | Against |
| --- | --- | --- |
| One hold on the cluster for the whole backup | One object | A first backup of days keeps days of garbage, and stops every purge |
| A hold that names files | Keeps the least | The files can go between reading the manifest and storing the hold |
| A hold on each region, always | One path | Two more requests for each of 12,000 regions, of which almost none need it at a deletion delay of 5 minutes |
| **A hold on a region, from its second attempt** | Free in the usual case, and it works through a 0.4.0 gateway until it is needed | One attempt is lost |

Only the last was built. The hold is stored before the manifests are listed, and a node lists holds before each deletion. So a
deletion that missed the hold concerns only objects that were garbage before it. It covers the ancestors' folders, which hold shared files.

A hold lapses when a node has seen the same name for 10 minutes of its own running time. No clocks are compared, and a wrong one only
costs an attempt. Copying a file renews it, and no timer does, so a backup that hangs lets go as a dead one does. Holds lie under `cluster/` so that existing bucket policies allow
the listing: otherwise an upgraded node could delete nothing.

On real processes, with two regions, a flush each second, a deletion delay of 1 s and a proxy that delays each read of a file:

| Delay | 0.4.0 | With holds |
| --- | --- | --- |
| 1.5 s, three runs | 12 to 13 s | 7 to 14 s |
| 6 s, one run | Stopped after 170 s, with one region left and 20 files copied | 27 s, 4 files |

## The simulator

The backup has its first pace again. That pace alone had let `backup-gives-up-on-merge` through 1,920 seeds, so in half of the backups one region now also
stalls at each attempt, until a file of its manifest is gone or 12 s have passed. Copies are cut short between backups.

| Planted bug | `RESTORE` seeds that fail, of the 39 below 2,000 |
| --- | --: |
| `backup-gives-up-on-merge` | 6 |
| `backup-keeps-short-copy` | 8 |
| `hold-ignored`, seen only if 20 attempts fail | 0 |
| `hold-ignored`, with the check that held files stay | 3 (of 37, after a scenario was added) |

The slow pace has a price. Most such seeds take a second or two, but one whose backup lasted 175 simulated seconds took minutes.
No simulated run lasts as long as a hold, so only `BackupTest` shows that one lapses.

## The rules in 0.9.0

These add to [the manual](../docs/backup.md).

A backup takes each region at its own moment.

Once purges have made a region start again three times, each waits up to 10 minutes for its copy. After 50 times the backup fails and says so.

A copy cannot be recognised if it was made after the latest backup and has the original's very path, on another machine. If that copy is backed up first, the original is refused.

### A lost manifest

`backup` fails, and names the region, if the cluster's store has lost a region's newest list of files, its *manifest*. A running cluster stores another when the region next flushes a write.
If the points are gone for good, as after a [forced recovery](../docs/runbook.md#lost-quorum), keep your backups and back up to another place.

### Endpoints of backups and restores

| Request | Answer |
| --- | --- |
| `POST /admin/flush` | Returns once everything acknowledged so far is in files. `manifests=true` adds the manifests' keys |
| `POST /admin/rollup-hold?id=&step=` | For `restore` and `import`, which hold rollups off while they write at rolled-up times |
| `GET /admin/store/keys?prefix=`, `…/object?key=`, `…/location` | For backups: a folder's keys; an object, or up to 4 MiB of a data file by `offset` and `length`; where the store is |
| `POST /admin/store/hold?key=`, `…/release`, `…/token` | Takes or ends a backup's [hold](../docs/backup.md#slow-backups), or marks the store as backed up |
