package io.skerry.gateway;

/**
 * The heads of a new cut's {@linkplain PackedRun runs}, in the cut's order. Other cores wrote them,
 * so they are copied here request by request, which the processor fetches ahead. Parts are then
 * written from the loop's own cache. It is valid until the next cut is made.
 *
 * @param rows of each part
 * @param oldestVersion the least {@link PackedRows#numbersVersion} of the cut's writes
 */
@SuppressWarnings("ArrayRecordComponent")
record StagedRuns(long[] heads, int[] rows, long oldestVersion) {}
