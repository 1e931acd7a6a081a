Superseded: it no longer arises, since [no node runs beside 0.5.0](../old-releases.md).

# A backup copies a masked page to where 0.5.0's backups need it in clear

Open. **Found by** an independent test of [2f89f9f1](new_backup_spoils_audit_for_last_release.md).

**How it shows.** 0.5.0 makes a backup, and then erases by a regular expression. The cluster is upgraded, finalized and backed up. 0.5.0's restore of its own backup then stops at `\H`. 0.6.0 restores it.

**Cause.** The controller masks the page at the finalize, and the target had no copy of it.

**Why it stays.** The clear text is gone by then, on purpose. Leaving the page out would let 0.5.0 bring erased series back. A backup just before the finalize avoids it, and the upgrade's steps now ask for one.

**Test.** The script of this name.
