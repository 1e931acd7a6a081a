# An SDK's two deltas of one tick replaced each other

Found by an independent test of [the fix for Micrometer](last_delta_replaces_whole_step.md). With overlapping calls of `forceFlush`, the JavaScript SDK 1.30.1 counted 400 and 384 were stored. Its version 2.12 lost none. 0.9.0 has it too.

**Cause.** Its clock ticks in milliseconds. A second export in one tick has a delta that starts and ends at the first one's end, and replaced it.

**Fix.** An SDK's intervals do not overlap, so only an empty one can share its end with another. From format level 7, such a delta of a resource with `telemetry.sdk.name` is dated by its value, as Micrometer's are. The same run then stored 400.

**Not chosen.** The same for every sender. A hand-written one often gives both times one value, and its corrections would count twice.

**Cost.** That of Micrometer's, for these few deltas.

**Left.** Two empty intervals with one time and value look like a resend.

**Test.** `ExactNamesTest.anSdksSecondDeltaInOneTickOfItsClockIsKept`.
