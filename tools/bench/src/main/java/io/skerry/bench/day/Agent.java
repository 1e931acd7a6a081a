package io.skerry.bench.day;

import io.skerry.bench.grid.Grid;
import io.skerry.bench.grid.Source;
import io.skerry.bench.wire.Encoder;
import io.skerry.bench.wire.GzipEncoder;
import io.skerry.bench.wire.LineProtocolEncoder;
import io.skerry.bench.wire.RemoteWriteEncoder;
import java.time.Duration;
import java.util.function.Function;

/**
 * A program that writes, with its usual URL, headers and retries. journal/a-true-day.md has the
 * sources.
 */
@SuppressWarnings("ImmutableEnumChecker") // Its fields are a record of numbers and a constructor.
enum Agent {
  TELEGRAF(
      "Telegraf",
      "/api/v2/write?bucket=" + Source.DB + "&org=tidewire+grid",
      "User-Agent: Telegraf/1.32.1 Go/1.23.2\r\nAccept-Encoding: gzip\r\n",
      LineProtocolEncoder::new,
      /* gzips= */ true,
      new Retries(5_000, 10_000, 10_000, false)),
  INFLUX_CLIENT(
      "Influx client",
      "/write?consistency=one&db=" + Source.DB + "&precision=ms&rp=autogen",
      """
      User-Agent: python-requests/2.32.3\r
      Accept: application/json\r
      Accept-Encoding: gzip, deflate\r
      """,
      LineProtocolEncoder::inMillis,
      /* gzips= */ false,
      new Retries(10_000, 5_000, 125_000, true)),
  PROMETHEUS(
      "Prometheus",
      "/api/v1/write",
      "User-Agent: Prometheus/2.53.0\r\n",
      RemoteWriteEncoder::new,
      /* gzips= */ false,
      new Retries(30_000, 30, 5_000, false)),
  VMAGENT(
      "vmagent",
      "/api/v1/write",
      "User-Agent: vmagent\r\nAccept-Encoding: gzip\r\n",
      RemoteWriteEncoder::new,
      /* gzips= */ false,
      new Retries(60_000, 2_000, 60_000, false)),
  HEAD_END(
      "head-end",
      "/api/v2/write?org=tidewire+grid&bucket=" + Source.DB + "&precision=ms",
      "User-Agent: influxdb-client-java/7.2.0\r\nAccept: application/json\r\n",
      LineProtocolEncoder::inMillis,
      /* gzips= */ true,
      new Retries(10_000, 5_000, 125_000, true)),
  /** Posts each meter's message as it comes, as a broker's webhook does. */
  BRIDGE(
      "meter bridge",
      "/api/v2/write?org=tidewire+grid&bucket=" + Source.DB + "&precision=ms",
      "User-Agent: Go-http-client/1.1\r\nAccept-Encoding: gzip\r\n",
      LineProtocolEncoder::inMillis,
      /* gzips= */ false,
      new Retries(5_000, 1_000, 30_000, false));

  /**
   * How long an agent waits for an answer, and then before it sends again. The pause doubles.
   *
   * @param heedsRetryAfter whether that header replaces the pause
   */
  record Retries(
      int timeoutMillis, int firstPauseMillis, int longestPauseMillis, boolean heedsRetryAfter) {
    Duration timeout() {
      return Duration.ofMillis(timeoutMillis);
    }

    Duration pause(int failedAttempts, int retryAfterSeconds) {
      long doubled = (long) firstPauseMillis << Math.min(failedAttempts - 1, 20);
      return heedsRetryAfter && retryAfterSeconds > 0
          ? Duration.ofSeconds(retryAfterSeconds)
          : Duration.ofMillis(Math.min(doubled, longestPauseMillis));
    }
  }

  final String label;
  final String path;
  final Retries retries;
  private final String ownHeaders;

  private final Function<Grid, Encoder> plainEncoder;

  private final boolean gzips;

  Agent(
      String label,
      String path,
      String ownHeaders,
      Function<Grid, Encoder> plainEncoder,
      boolean gzips,
      Retries retries) {
    this.label = label;
    this.path = path;
    this.ownHeaders = ownHeaders;
    this.plainEncoder = plainEncoder;
    this.gzips = gzips;
    this.retries = retries;
  }

  Encoder encoder(Grid grid) {
    return gzips ? new GzipEncoder(plainEncoder(grid)) : plainEncoder(grid);
  }

  Encoder plainEncoder(Grid grid) {
    return plainEncoder.apply(grid);
  }

  String headers(Encoder encoder) {
    return ownHeaders + encoder.headers();
  }
}
