package io.skerry.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PrometheusMetricsTest {
  @Test
  void aTimeCountsInEachBucketThatReachesIt() {
    var metrics = new PrometheusMetrics();
    metrics.durations("wait_seconds", "Waits", "of", "a").recordNanos(500_000_000);
    metrics.durations("wait_seconds", "Waits", "of", "a").recordNanos(31_000_000_000L);
    metrics.durations("wait_seconds", "Waits", "of", "b").recordNanos(500_001);

    assertThat(new String(metrics.scrape(), UTF_8).lines())
        .contains(
            "# TYPE wait_seconds histogram",
            "wait_seconds_bucket{of=\"a\",le=\"0.25\"} 0",
            "wait_seconds_bucket{of=\"a\",le=\"0.5\"} 1",
            "wait_seconds_bucket{of=\"a\",le=\"30.0\"} 1",
            "wait_seconds_bucket{of=\"a\",le=\"+Inf\"} 2",
            "wait_seconds_count{of=\"a\"} 2",
            "wait_seconds_sum{of=\"a\"} 31.5",
            "wait_seconds_bucket{of=\"b\",le=\"5.0E-4\"} 0",
            "wait_seconds_bucket{of=\"b\",le=\"0.001\"} 1");
  }
}
