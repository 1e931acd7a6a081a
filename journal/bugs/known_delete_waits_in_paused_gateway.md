# A delete that waited in a paused gateway took later writes

Admitted in the journal or the manual, and shown on real processes by an independent test. A delete lay for 35 s in an open socket of a paused gateway,
and then took a point that had just been acknowledged through another.

**Cause.** `AdminCalls` refused a change after a pause only if another gateway had made a change meanwhile, and writes are
not changes. It also overlooked a pause that began once the call was in hand, and a wait in a pipeline.

**Fix** (b59f8c77). A change that met a pause of over 1 s, read or unread, or waited that long in a pipeline, gets 503 if it
may be over 5 s old when the controller asks about it. Retention, limits, drains and moves pass the same check.

**Tests.** `LateChangesTest.aDeleteThatWaitedOutALongPauseIsRefused` and `aChangeThatWaitedLongOnItsConnectionIsRefused`.

**Cost.** Such a change must be sent again even if its caller still waited. No format or protocol changed.

**Not covered** (by reading). A pause that ends over 1 s before the call is made, as while a request first counts what it would drop.
