package io.skerry.ingest.otlp;

import java.time.Duration;

/**
 * What of a cluster decides the series of an OTLP request.
 *
 * @param lookback that of queries, which must find {@code target_info} beside every point
 * @param secret the same at every gateway, and unknown to readers. See {@link CommandLines}
 */
public record OtlpSettings(OtlpNaming naming, Duration lookback, String secret) {}
