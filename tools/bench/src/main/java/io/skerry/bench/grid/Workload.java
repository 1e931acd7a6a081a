package io.skerry.bench.grid;

import java.util.Objects;

/**
 * Everything that decides which points a run writes and which request carries each one.
 *
 * @param name the value of the {@code grid} label, which keeps runs on one store apart
 * @param series active series of this shard
 * @param linesPerBatch lines in one request
 * @param shuffled whether a request draws from the whole fleet, or from neighbouring sites
 * @param scattered whether each field travels as a line of its own, as Prometheus sends them
 * @param even whether all devices report equally often
 * @param orderly whether to leave out late data, corrections, resends and churn
 * @param hotPercent the share of lines that one extra device sends, and so one region takes
 * @param pointsPerSecond the rate at which timestamps keep pace with the clock
 * @param extraLabels how many {@link ExtraLabel}s each series has
 */
public record Workload(
    String name,
    long seed,
    long series,
    int fields,
    int linesPerBatch,
    boolean shuffled,
    boolean scattered,
    boolean even,
    boolean orderly,
    int hotPercent,
    int shard,
    int shards,
    long startMillis,
    long pointsPerSecond,
    int extraLabels,
    Population population) {
  /** The metric name, device, firmware, grid, site and zone. */
  public static final int BASE_LABELS = 6;

  public Workload {
    // A ledger of 0.6.0 has none.
    population = Objects.requireNonNullElse(population, Population.USUAL);
    require(name.matches("[A-Za-z0-9_-]{1,64}"), "a name is up to 64 letters, digits, _ and -");
    require(fields >= 1, "a row needs at least one field");
    require(series >= fields, "there must be at least as many series as fields");
    require(series < Integer.MAX_VALUE, "a shard holds at most 2^31 series");
    require(linesPerBatch >= 1, "a batch needs at least one line");
    require(hotPercent >= 0 && hotPercent < 100, "the hot share is from 0 to 99 percent");
    require(shard >= 0 && shard < shards, "shards are numbered from 0");
    require(pointsPerSecond > 0, "the rate must be positive");
    require(
        extraLabels >= 0 && extraLabels <= ExtraLabel.MAX_COUNT,
        "a series has from "
            + BASE_LABELS
            + " to "
            + (BASE_LABELS + ExtraLabel.MAX_COUNT)
            + " labels");
  }

  public int fieldsPerLine() {
    return scattered ? 1 : fields;
  }

  public int linesPerRow() {
    return scattered ? fields : 1;
  }

  public long pointsPerBatch() {
    return (long) linesPerBatch * fieldsPerLine();
  }

  private static void require(boolean condition, String rule) {
    if (!condition) {
      throw new IllegalArgumentException(rule);
    }
  }
}
