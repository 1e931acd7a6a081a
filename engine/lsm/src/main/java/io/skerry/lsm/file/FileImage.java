package io.skerry.lsm.file;

import io.skerry.base.bytes.Slice;

/**
 * A finished file in memory.
 *
 * @param indexBytes the length of the index, which ends the file
 * @param indexChecksum the index's CRC32C, which covers every page through the page checksums
 * @param medianNanos about half of the points are older than this
 * @param spans ascending, inclusive (first, last) pairs of times that cover all the points
 */
public record FileImage(
    Slice content,
    int indexBytes,
    int indexChecksum,
    long points,
    long series,
    long medianNanos,
    long[] spans) {}
