# The audit kept in clear the expression of a delete from before the finalize

**Found by.** [An earlier fix](known_audit_reveals_erased_value.md) admitted it, and an independent test showed it on real processes.

**How it showed.** `{customer=~"alicewonder.*"}` was deleted, the upgrade finalized and the delete purged. The name stayed in the store and in the audit's answer for good.

**Cause.** Below format level 3 a line has its expression in clear, so that 0.5.0 can restore by it. Nothing masked it once that reason had gone.

**Fix** (3275dace). At level 3 the controller masks the lines in the settings, and then rewrites each page that has such a line. A `--purge` is answered only after that. Each controller looks again as it takes over, since a
restore or a late upload may have brought such a page. `backup` does the same to its target, [once that has no older backup](new_backup_spoils_audit_for_last_release.md), and a purge on a versioned bucket now waits for the audit's old versions too.

A page keeps its key, since catalogs and readers know it by that. One line can thus be met both in clear and masked, so readers compare lines by their masked form.

**Test.** `AuditAfterFinalizeTest`. Its three tests of masking failed without the fix. The fourth covers a restore that meets both forms of a line.

**Cost.** A controller reads every page once after it takes over, and a backup reads its target's pages once more. A page that the store fails to give holds up the answer to `--purge`; a damaged one does not.
The checksum in a rewritten page's key is that of its first content. No reader checks it. 0.5.0 stops at a masked line, so it cannot restore an older backup past such an erasure.

**What is left.** A catalog from before the finalize has the lines that were then in the settings, until it is pruned. A damaged page stays as it is.

**What failed.** At first every controller looked, even in a cluster with no delete. Those calls changed the schedule of `QuarantineTest.aRegionThatKillsLongAfterItsReplayIsHeldTooUntilItStops`, whose case
with followers then had 17 deaths where it allows 15. The needless calls are gone, but that limit holds only for some seeds: of 24, 6 exceeded it without this fix and 8 with the calls, with up to 23 deaths.
Another region had the same leader and follower, so that `LateDeaths` could [blame neither](late_killer_hides_behind_neighbour.md).

**Not chosen.** Storing the masked page under a new key. Every backup that lists the old one would count it as lost.
