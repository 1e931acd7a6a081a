package io.skerry.ingest.otlp;

import io.skerry.base.format.Feature;
import java.time.Duration;

/**
 * What of a cluster decides the series of an OTLP request.
 *
 * @param isChosen false if the cluster has its naming only because it began before 0.9.0
 * @param lookback that of queries, which must find {@code target_info} beside every point
 * @param secret the same at every gateway, and unknown to readers. See {@link CommandLines}
 * @param level the cluster's format level
 */
public record OtlpSettings(
    OtlpNaming naming, boolean isChosen, Duration lookback, String secret, int level) {
  public OtlpSettings atLevel(int next) {
    return new OtlpSettings(naming, isChosen, lookback, secret, next);
  }

  boolean has(Feature feature) {
    return feature.isOnAt(level);
  }
}
