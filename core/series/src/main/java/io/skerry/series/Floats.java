package io.skerry.series;

/** The first {@code size} entries are a series' points, which are all finite floats. */
public record Floats(long[] timestamps, double[] values, int size) {}
