[Fixed in 0.9.0](../log-rejoin.md#an-unreadable-sector). This note is from before that.

# One unreadable sector keeps a log node from starting

**Open.** Two fixes were tried and undone, because each lost data.

**Found by** an independent test of the log and the controller, on 0.7.0. All three log nodes crashed, and one sector of one journal gave `EIO`.
That node ended at every start, and the other two waited for its answer, so nothing was served. Rubbish in the same sector healed by itself.

**Cause.** The scrub and the readers count a failed read as damage, but the load lets the exception end the process.

**What failed** (158cb754). A start repeated a failed read page by page, and took a page that failed again for zeros. The checksums then found it, and the usual repair followed.
A start in which no read at all succeeded still failed, so that a detached disk would not be given up. That healed one bad page on one disk, but an independent test of the change found three new bugs.

- [Read errors that pass made every node delete its sound log](passing_read_errors_destroy_log.md).
- [An export left out points and exited with 0](export_silent_on_unreadable_sector.md).
- [A node with a bad sector in a floors file never trimmed](bad_floor_sector_stops_trimming.md).

The wrong guess was that one read that works proves the later errors to be lasting damage. An outage that an operator can end is better than a loss, so all of the attempt was taken out.

**What failed next** (f93f1009). A node that could not read its disk touched no file, but for 8 s answered its peers' recoveries as if the disk were empty. The other two then went on without it.
That made [a sound disk with a passing error count as the topic's one bad disk](passing_disk_error_counts_as_empty.md), and beside one old disk it lost acknowledged writes.

**Another attempt** must never report a shorter log than the disk may hold. It must delete no file that gave an error until its topics have recovered from the peers, tell the export of the damage, and replace a bad floors file.
`RegroupTest.readErrorsAtAStartDeleteNothing` guards against the loss.
