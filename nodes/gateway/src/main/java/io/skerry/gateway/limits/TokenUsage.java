package io.skerry.gateway.limits;

import java.util.List;

/**
 * What a token has lately written through all gateways.
 *
 * @param growing the metrics with the most new series first
 */
public record TokenUsage(
    long pointsLastMinute,
    long newSeriesLastHour,
    long refusedWritesLastHour,
    List<Growth> growing) {}
