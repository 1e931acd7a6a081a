# Open: `restore --match` cannot bring rollups back

Found by an independent test. [Its script](../../testing/known-bugs/scripts/restore_match_refused_for_rollups.py) deletes a series that has only rollups left. The restore then exits with 1, and names the points that were refused.

**Cause.** The command writes through the import endpoint, which carries points and not buckets. And [rolled-up times take no writes](../rollups.md#late-writes).

**Why it is open.** Neither way was built.

- Letting the command's writes pass would satisfy the script, which compares exports. But it writes only each bucket's last point: 10 for the script's 600. Their sum would be 3,300 for 180,300, and pass for exact.
  Where a bucket is left, a point would be acknowledged and never shown.
- Writing the buckets themselves needs a new kind of write. It must also keep out a bucket that overlaps one of another resolution, or both would count, and it must make the region roll those times up again.

**Until then.** A whole restore into a new cluster keeps the buckets. With the script's backup it gave the same export, and the sum of 180,300.
