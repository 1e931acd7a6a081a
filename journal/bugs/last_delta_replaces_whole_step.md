# Micrometer's last delta replaced a whole step

Found by an independent test of the clients, with the real library. On closing it sends the unfinished step with the times of the step before, so 607 of 1,207 were left, under plain 200s.

**Cause.** A delta is stored at its end, and the last write wins.

**Fix, for Micrometer.** From format level 7, a delta of a resource with `telemetry.sdk.name="io.micrometer"` is moved on within its millisecond, by a hash of its numbers.
Two that differ are both kept, and a resend replaces itself. Queries, exports and deletes count it in the same millisecond, which [an earlier move backwards](moved_delta_escapes_its_time.md) did not.

**Why not for every sender.** Two deltas with the same labels and times, 5 and then 7, are one of two histories: a second part, which makes 12, or a correction, which makes 7.
The requests are the same, and the manual promises the second. Micrometer never corrects, and says who it is. A report in `partialSuccess` would need the leader to read before it acknowledges.

**Cost.** Such deltas share no rows and have uneven times, so they take more room. A correction of one must name its nanosecond. One that is resent across the finalize counts twice.

**Left.** A last delta that equals its step looks like a resend, and one in a million others gets the same nanosecond. Any other sender's second delta replaces its first, as the script `second_delta_of_step_replaces_first` shows.

**Test.** `ExactNamesTest.micrometersLastDeltaIsKeptBesideItsStepAndAResendIsNot`.

An independent check found the argument sound for two deltas of one interval, but not for a second whose interval is empty. [That is now fixed](sdk_deltas_of_one_tick_overwrite.md).
An independent check found the adapted script stricter in its sum and its resend. It is narrower by the SDK's name, which Micrometer's source does send.
An independent test found Micrometer's moved deltas right in range queries, after a flush, in a delete at their millisecond, and through an export in nanoseconds. An export in milliseconds is refused on import if it has both.
