package io.skerry.log.store;

/**
 * What a follower tells its leader about its disk.
 *
 * @param spareBytes see {@link DiskRoom#spareBytes}
 * @param plenty see {@link DiskRoom#plenty}
 */
public record Room(long spareBytes, boolean plenty) {}
