package io.skerry.bench;

import io.skerry.bench.grid.Grid;
import io.skerry.bench.grid.Population;
import io.skerry.bench.grid.Workload;
import io.skerry.bench.load.Schedule;
import io.skerry.bench.load.Tempo;
import io.skerry.bench.wire.Encoder;
import io.skerry.bench.wire.GzipEncoder;
import io.skerry.bench.wire.LineProtocolEncoder;
import io.skerry.bench.wire.RemoteWriteEncoder;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The settings of a run, shared by the command and the Java API. */
final class BenchOptions {
  /** The rate that spaces timestamps in a closed loop, where the real one is not known yet. */
  private static final long NOMINAL_POINTS_PER_SECOND = 5_000_000;

  @Mixin StoreOptions store = new StoreOptions();

  @Option(
      names = "--series",
      converter = Count.class,
      description = "Active series over all shards, as in 3M (default: 100k).")
  long series = 100_000;

  @Option(names = "--fields", description = "Fields in a row (default: 10).")
  int fields = 10;

  @Option(
      names = "--labels",
      description = "Labels of a series, its name included, from 6 (default) to 20.")
  int labels = Workload.BASE_LABELS;

  @Option(
      names = "--batch",
      description =
          "Lines a request (default: 1000), or samples with --remote-write (default: 2000).")
  @Nullable Integer batch;

  @Option(
      names = "--shuffled",
      description = "Draw each request from the whole fleet, not from neighbouring sites.")
  boolean shuffled;

  @Option(
      names = "--remote-write",
      description = "Send Prometheus remote write, not line protocol.")
  boolean remoteWrite;

  @Option(names = "--gzip", description = "Compress line protocol.")
  boolean gzip;

  @Option(names = "--even", description = "Make all devices report equally often.")
  boolean even;

  @Option(names = "--orderly", description = "Leave out late data, corrections, resends and churn.")
  boolean orderly;

  @Option(names = "--hot-percent", description = "Send this share of all lines to one region.")
  int hotPercent;

  @Option(
      names = "--rate",
      converter = Count.class,
      description = "Points a second over all shards, in an open loop (default: a closed loop).")
  long rate;

  @Option(
      names = "--burst-rate",
      converter = Count.class,
      description = "Send at this rate for 2 s of every 10, with --rate as the mean.")
  long burstRate;

  @Option(
      names = "--connections",
      description = "Requests in flight at most (default: 32 closed, 256 open).")
  @Nullable Integer connections;

  @Option(
      names = "--duration",
      converter = Time.class,
      description = "How long to write, as in 90s or 5m (default: 30s).")
  Duration duration = Duration.ofSeconds(30);

  @Option(
      names = "--points",
      converter = Count.class,
      description = "Stop sooner, after this many points.")
  long points = Long.MAX_VALUE;

  @Option(
      names = "--warmup",
      converter = Time.class,
      description = "Write for this long first, checked but not measured.")
  Duration warmup = Duration.ZERO;

  @Option(names = "--moves-per-second", description = "Move regions at this rate.")
  double movesPerSecond;

  @Option(
      names = "--chosen-targets",
      description = "Let the controller choose where each region moves.")
  boolean chosenTargets;

  @Option(
      names = "--queries-per-second",
      description = "Send site-level alert queries at this rate.")
  double queriesPerSecond;

  @Option(
      names = "--no-retry",
      description = "Give up on a request that fails, to check that refusals leave no trace.")
  boolean noRetry;

  @Option(
      names = "--health-checks",
      description = "Leave a gateway while /ready takes over 1 s, as a load balancer does.")
  boolean healthChecks;

  @Option(names = "--no-flush", description = "Do not ask the store to flush after writing.")
  boolean noFlush;

  @Option(names = "--shard", description = "This generator's number, from 0.")
  int shard;

  @Option(names = "--shards", description = "How many generators share the grid (default: 1).")
  int shards = 1;

  @Option(names = "--seed", description = "Decides all values and orders (default: 1).")
  long seed = 1;

  @Option(names = "--name", description = "The `grid` label (default: a new one for each run).")
  @Nullable String name;

  @Option(
      names = "--start",
      description = "The first timestamp, as in 2026-01-01T00:00:00Z (default: now).")
  @Nullable Instant start;

  @Option(
      names = "--interval-rate",
      converter = Count.class,
      description =
          "Space timestamps as if points came at this rate (default: --rate less its repeats, or"
              + " 5M).")
  long intervalRate;

  @Option(names = "--check-threads", description = "Exports read at once (default: up to 8).")
  int checkThreads = Math.min(8, Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--check-sites",
      paramLabel = "N",
      description = "Read back only this many sites of each kind of device (default: all).")
  int checkSites;

  @Option(
      names = "--trace",
      paramLabel = "FILE",
      description = "Save each request's end (Unix ms), wait (µs), 503s and other failures.")
  @Nullable Path trace;

  @Option(names = "--progress", description = "Print a line to standard error every 5 s.")
  boolean progress;

  Workload workload() {
    if (shards < 1 || connections() < 1 || checkThreads < 1) {
      throw new IllegalArgumentException("shards, connections and check threads start at 1");
    }
    if (checkSites < 0) {
      throw new IllegalArgumentException("--check-sites cannot be negative");
    }
    if (burstRate != 0 && (burstRate < rate || burstRate >= Tempo.MAX_BURST_FACTOR * rate)) {
      throw new IllegalArgumentException(
          "--burst-rate must be at least --rate, and under %d times that"
              .formatted(Tempo.MAX_BURST_FACTOR));
    }
    if (remoteWrite && gzip) {
      throw new IllegalArgumentException("remote write is always Snappy, so it cannot be gzip");
    }
    boolean scattered = remoteWrite && shuffled;
    int size = batch != null ? batch : remoteWrite ? 2000 : 1000;
    long now = System.currentTimeMillis();
    long newPoints = orderly ? rate : Schedule.newPointsOf(rate);
    long pace = intervalRate > 0 ? intervalRate : rate > 0 ? newPoints : NOMINAL_POINTS_PER_SECOND;
    return new Workload(
        name != null ? name : Long.toString(now % (1L << 30), Character.MAX_RADIX),
        seed,
        series / shards,
        fields,
        remoteWrite && !scattered ? Math.ceilDiv(size, Math.max(1, fields)) : size,
        shuffled,
        scattered,
        even,
        orderly,
        hotPercent,
        shard,
        shards,
        start != null ? start.toEpochMilli() : now / 1000 * 1000,
        Math.ceilDiv(pace, shards),
        labels - Workload.BASE_LABELS,
        Population.USUAL);
  }

  Tempo tempo(long pointsPerBatch) {
    double pointsPerRequest = (double) pointsPerBatch * shards;
    return new Tempo(rate / pointsPerRequest, Math.max(rate, burstRate) / pointsPerRequest);
  }

  int connections() {
    return connections != null ? connections : rate > 0 ? 256 : 32;
  }

  Encoder newEncoder(Grid grid) {
    if (remoteWrite) {
      return new RemoteWriteEncoder(grid);
    }
    return gzip ? new GzipEncoder(new LineProtocolEncoder(grid)) : new LineProtocolEncoder(grid);
  }

  static final class Count implements ITypeConverter<Long> {
    private static final Pattern FORM = Pattern.compile("([0-9]+(?:\\.[0-9]+)?)([kMG]?)");

    @Override
    public Long convert(String text) {
      Matcher form = FORM.matcher(text);
      if (!form.matches()) {
        throw new TypeConversionException("'" + text + "' is not a count such as 500k or 3M");
      }
      int thousands = form.group(2).isEmpty() ? 0 : 1 + "kMG".indexOf(form.group(2));
      return new BigDecimal(form.group(1)).scaleByPowerOfTen(3 * thousands).longValue();
    }
  }

  static final class Time implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      if (!text.matches("[0-9]+[smh]")) {
        throw new TypeConversionException("'" + text + "' is not a time such as 90s or 5m");
      }
      return Duration.parse("PT" + text);
    }
  }
}
