Superseded: it no longer arises, since [no node runs beside 0.5.0](../old-releases.md).

# A restore stores later erasures in forms that 0.5.0 cannot read

Open. **Found by** an independent test of upgrades.

**How it shows.** 0.5.0 makes a backup. After the finalize, series are erased by a regular expression, and 0.6.0 restores the backup, at format level 2. 0.5.0 starts on it, but its audit gets 503. If only 0.6.0 can compile the expression,
reads and merges fail too. No point is lost, and nodes of 0.6.0 read the same store.

**Cause.** `Restore` stores the later erasures' tombstones and audit lines whatever the level.

**Not chosen.** Raising the restored cluster to level 3 would take away the way back to 0.5.0 where today only the audit fails. Storing the expression in clear would undo its masking. Storing it as the list of values that it matches was not tried.

**Test.** The script of this name.
