# Whose backups these are: a token, and the operator's word

## Problem

A copy of a cluster has the original's id. If it is backed up to the original's target, `--keep` deletes the original's backups. 0.6.0 told the two apart by the starts of their log nodes, and by reading the store that was last backed up.
That took four rounds of fixes, and two scripts still showed it guessing wrong on real processes:

- A snapshot of a running cluster has every start of the original. In the original's place it pruned the only backup of a later point.
- An original whose store answered 503 passed for one that had moved. `restore --match` into the copy then brought an erased customer back, with exit code 0.

## Choice

Each backup stores an empty object with a random name in the cluster's store, and its catalog has that name and the store's location. The next backup stops unless it finds both, or is given `--moved-since N`.
A restore uses the same test to decide whether a store is the one that was backed up. Every other store is another cluster, and an original that cannot be read stops the restore.

The order of the steps does the rest:

| Step | Why there |
| --- | --- |
| The token follows the copying | A snapshot that has the token has all that the backup took |
| The token precedes the catalog | A run that is killed between them leaves only an unused token |
| No token is deleted | Overlapping runs and late requests cannot take the one that counts. A damaged catalog falls back on the one before |
| The test is repeated whenever another catalog has appeared | Of a copy and its original that make the first backup at once, one is refused |

`BackupOfCopyTest` kills a run at each of its calls, and lets two others overtake it at each. The next backup never needs the operator.

`BackedUpStarts`, `CopyCheck` and the three kinds of kinship are gone.

**Cost.** One read and one write for each backup, and one empty object for good. A move needs one option, once. So does another spelling of the same store, which 0.6.0 passed.
Tokens are a new stored fact, so they start at format level 4. Between the upgrade and the first backup after its finalize, only the location tells a copy.

## Options that were not built

| Option | Why not |
| --- | --- |
| One token object, overwritten by each backup | Two stores cannot be changed at once. A kill in between, or two runs, would need an operator, or a list of pending tokens |
| A plain `--moved` | Left in a nightly job, it would switch the test off for good, in every copy that inherits the job. A backup's number lapses by itself |
| Remember every location that was declared | A trial copy is often made just where the cluster used to be |
| A name for each job, with `--keep` pruning only that name | A copy inherits the job, and so the name |
| Stop when the newest catalog is damaged | A damaged catalog restores nothing, so a copy that passes then destroys nothing, and the original is refused loudly. Stopping would leave the cluster without a new backup just when it needs one |

## What cannot be recognised

A copy that is made after the latest backup and runs at the same location is bit for bit what the original was. It has all that any backup holds, so its pruning loses nothing that the backups had. Whichever of the two is backed up second is refused.

## Old catalogs

A catalog from before level 3 could hold a delete's regular expression in clear, for 0.5.0's restore. That release no longer needs to read them. So every backup masks the shared audit pages and its own catalog, and rewrites the earlier catalogs until one of level 4 is stored.
The rewrite is a plain put. If another run prunes that catalog at the same moment, it comes back without its files, `--verify` says so, and the next `--keep` drops it.
