package io.skerry.write;

/**
 * A moment on one storage process's {@link DeadlineClock}, after which it must not log a part. It
 * comes before the gateway gives the part up, so a write that was answered as in doubt cannot land
 * behind one that was sent later. See {@link NodeClock}.
 *
 * @param sentNanos what that clock showed at least when this was sent, unless it has stood still
 * @param firstReadNanos the first reading of that clock that the sender had
 * @param lastReadNanos the latest one. Both are 0 from 0.8.0
 */
public record Deadline(
    long incarnation, long nanos, long sentNanos, long firstReadNanos, long lastReadNanos) {}
