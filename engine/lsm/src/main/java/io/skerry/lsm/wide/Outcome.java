package io.skerry.lsm.wide;

import io.skerry.base.env.Metrics;
import java.util.Arrays;
import java.util.Locale;

/** Whether a read that suits a wide scan has got one, or else why not. */
public enum Outcome {
  SERVED,
  /** Only a buffer knows the region's table. */
  NO_BUFFER,
  MANY_SOURCES,
  MANY_SERIES,
  /** As for a delete that is not yet merged away, a settled file, or a key that the table lacks. */
  UNLISTED,
  /** The same, but a read of few keys does not make a file's list either. */
  UNLISTED_FOR_FEW,
  MANY_MARKS,
  /** A string on top, or two streams of one series. */
  UNUSUAL_POINTS;

  /** Counts them. Thread-safe. */
  public static final class Counts {
    private final Metrics.Counter[] counters;

    public Counts(Metrics metrics) {
      counters =
          Arrays.stream(values())
              .map(
                  outcome ->
                      metrics.counter(
                          "skerry_storage_wide_scans_total",
                          "Reads of one metric's recent points in a region. Those that are not"
                              + " served take the slower, ordinary scan",
                          "outcome",
                          outcome.name().toLowerCase(Locale.ROOT)))
              .toArray(Metrics.Counter[]::new);
    }

    public void add(Outcome outcome) {
      counters[outcome.ordinal()].increment();
    }
  }
}
