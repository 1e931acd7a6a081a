package io.skerry.log.store;

/**
 * What a follower tells its leader about its disk.
 *
 * @param spareBytes see {@link DiskSpace#spareBytes}
 * @param plenty see {@link DiskSpace#plenty}
 */
public record DiskReport(long spareBytes, boolean plenty) {}
