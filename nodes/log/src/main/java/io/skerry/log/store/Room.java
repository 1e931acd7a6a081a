package io.skerry.log.store;

/**
 * How much more a node's disk can take.
 *
 * @param spareBytes what will be free above the reserve once all that is owed is written
 * @param plenty whether twice the reserve is free, so that new writes may be admitted
 */
public record Room(long spareBytes, boolean plenty) {}
