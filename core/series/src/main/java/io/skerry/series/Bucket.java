package io.skerry.series;

/**
 * What a rollup keeps of consecutive points of one series. A scan gives NaN for the values that its
 * {@link Selection.Use} does not need.
 *
 * @param count at least two
 * @param falls the sum of the values that a lower one followed: what a counter lost by its resets
 */
public record Bucket(
    long resolutionMillis,
    long firstNanos,
    long lastNanos,
    long count,
    double first,
    double last,
    double sum,
    double min,
    double max,
    double falls) {}
