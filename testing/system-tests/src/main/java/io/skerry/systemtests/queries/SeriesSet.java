package io.skerry.systemtests.queries;

import io.skerry.bench.check.ExportReader;
import io.skerry.bench.grid.Mix;
import io.skerry.bench.store.StoreClient;
import java.io.IOException;
import java.net.URI;
import java.util.BitSet;
import java.util.function.LongPredicate;

/**
 * Series of one metric and equal length, whose every point follows from a seed. Each has its own
 * phase and uneven gaps of about ten seconds, so no two share their timestamps.
 */
public record SeriesSet(String metric, int series, int points, long seed) {
  private static final long START_SECONDS = 1_500_000_000;
  private static final int LINES_PER_REQUEST = 10_000;
  private static final int SENDERS = 4;

  public long allPoints() {
    return (long) series * points;
  }

  public String exportPath() {
    return "/api/v1/export?match%5B%5D=" + StoreClient.escape(metric + "_v");
  }

  /** Writes the points whose index passes a test, roughly in time order. */
  public void write(URI store, LongPredicate indexes, int version) throws Exception {
    long requests = Math.ceilDiv(allPoints(), LINES_PER_REQUEST);
    Senders.write(
        store, SENDERS, requests, request -> lines(request * LINES_PER_REQUEST, indexes, version));
  }

  private String lines(long first, LongPredicate indexes, int version) {
    var out = new StringBuilder();
    for (long line = first; line < Math.min(allPoints(), first + LINES_PER_REQUEST); line++) {
      int device = (int) (line % series);
      long index = line / series;
      if (indexes.test(index)) {
        int value = hundredths(device, index, version);
        out.append(metric)
            .append(",device=d")
            .append(device)
            .append(",site=s")
            .append(device / 100);
        out.append(" v=")
            .append(value / 100)
            .append('.')
            .append(value / 10 % 10)
            .append(value % 10);
        out.append(' ').append(seconds(device, index)).append('\n');
      }
    }
    return out.toString();
  }

  /**
   * Throws unless an export has every series on one line, with every point in order.
   *
   * @param corrected the indexes at which version 1 must show, and not version 0
   */
  public void check(ExportReader export, LongPredicate corrected) throws IOException {
    var seen = new BitSet();
    while (export.next()) {
      int device = Integer.parseInt(export.labels().getOrDefault("device", "").substring(1));
      if (device >= series || seen.get(device) || export.size() != points) {
        throw new IllegalStateException(
            export.labels() + " is unknown, repeated or short: " + export.size() + " points");
      }
      seen.set(device);
      for (int index = 0; index < points; index++) {
        if (export.timestamp(index) != 1000 * seconds(device, index)
            || export.value(index)
                != hundredths(device, index, corrected.test(index) ? 1 : 0) / 100.0) {
          throw new IllegalStateException(export.labels() + " is wrong at point " + index);
        }
      }
    }
    if (seen.cardinality() != series) {
      throw new IllegalStateException(seen.cardinality() + " of " + series + " series came back");
    }
  }

  private long seconds(int device, long index) {
    return START_SECONDS + device % 1000 + 10 * index + Mix.below(Mix.of(seed - device, index), 3);
  }

  private int hundredths(int device, long index, int version) {
    long key = Mix.of(seed, device);
    return Mix.below(key, 24_000) + Mix.below(Mix.of(key, index), 200) + 1000 * version;
  }
}
