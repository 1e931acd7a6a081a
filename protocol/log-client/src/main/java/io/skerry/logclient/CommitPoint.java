package io.skerry.logclient;

/**
 * The entry of a topic's log that committed a write. It goes along with each acknowledgement. A log
 * that has not passed through it has lost that write, however far it has gone on since.
 */
public record CommitPoint(int topic, long term, long index) {}
