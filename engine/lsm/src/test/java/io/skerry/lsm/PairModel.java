package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * What a pair's gauge should show, by the number of the scrape: its correction, or else the first
 * replica's sample, or else the second's. The clocks agree, and each replica sees blips of its own.
 */
final class PairModel {
  private static final long SECOND = 1_000_000_000L;
  private static final long INTERVAL = 15 * SECOND;
  private static final int SCRAPES = 200;

  /** Fewer scrapes in a row do not tell a reader the interval. */
  private static final int RUN_MIN = 3;

  interface Writer {
    void write(String replica, long nanos, double value);
  }

  private record Point(long nanos, double value) {}

  private final NavigableMap<Integer, Point> corrections = new TreeMap<>();
  private final NavigableMap<Integer, Point> first = new TreeMap<>();
  private final NavigableMap<Integer, Point> second = new TreeMap<>();
  private final Random random;
  private final Writer writer;

  /** Writes both replicas' samples. With claims, two of the same time share one place. */
  PairModel(Random random, boolean withClaims, Writer writer) {
    this.random = random;
    this.writer = writer;
    scrape("a", first, 0);
    long offset = List.of(0, 0, 3, -3, 7, -7).get(random.nextInt(6)) * SECOND;
    scrape("b", second, offset);
    if (withClaims && offset == 0) {
      first.replaceAll(second::getOrDefault);
    }
  }

  private void scrape(String replica, Map<Integer, Point> copy, long offset) {
    for (int scrape = random.nextInt(3); scrape < SCRAPES; scrape += 1 + random.nextInt(12)) {
      for (int end = scrape + RUN_MIN + random.nextInt(25); scrape < end; scrape++) {
        double value = random.nextInt(10) == 0 ? 2 * random.nextInt(2) : 1;
        Point point = new Point(scrape * INTERVAL + offset, value);
        copy.put(scrape, point);
        writer.write(replica, point.nanos, point.value);
      }
    }
  }

  /** Overwrites a run of the shown points, or every second or third of them, with no mark. */
  void correct(NavigableMap<Long, Double> shown) {
    List<Long> times = List.copyOf(shown.keySet());
    int stride = 1 + random.nextInt(3);
    int at = random.nextInt(times.size());
    for (int left = 1 + random.nextInt(12); left > 0 && at < times.size(); left--, at += stride) {
      Point point = new Point(times.get(at), 0.5 + random.nextInt(2));
      corrections.put(scrapeAt(point.nanos), point);
      writer.write("", point.nanos, point.value);
    }
  }

  /** Forgets a run of scrapes, and returns the first and last time that they can have. */
  List<Long> delete(NavigableMap<Long, Double> shown) {
    List<Long> times = List.copyOf(shown.keySet());
    while (true) {
      int at = random.nextInt(times.size());
      long from = times.get(at);
      long to = times.get(Math.min(at + random.nextInt(6), times.size() - 1));
      if (leavesRuns(first, scrapeAt(from), scrapeAt(to))
          && leavesRuns(second, scrapeAt(from), scrapeAt(to))) {
        List.of(corrections, first, second)
            .forEach(copy -> copy.subMap(scrapeAt(from), true, scrapeAt(to), true).clear());
        return List.of(
            scrapeAt(from) * INTERVAL - INTERVAL / 2, scrapeAt(to) * INTERVAL + INTERVAL / 2);
      }
    }
  }

  private static boolean leavesRuns(Map<Integer, Point> copy, int from, int to) {
    return isRunOrNone(copy, from - 1, -1) && isRunOrNone(copy, to + 1, 1);
  }

  private static boolean isRunOrNone(Map<Integer, Point> copy, int scrape, int direction) {
    return !copy.containsKey(scrape)
        || IntStream.range(1, RUN_MIN).allMatch(n -> copy.containsKey(scrape + n * direction));
  }

  void check(NavigableMap<Long, Double> shown) {
    NavigableMap<Integer, Point> expected = new TreeMap<>(second);
    expected.putAll(first);
    expected.putAll(corrections);
    Map<Integer, Point> found = new TreeMap<>();
    shown.forEach(
        (nanos, value) ->
            assertThat(found.put(scrapeAt(nanos), new Point(nanos, value)))
                .as("another sample of the scrape at %d", nanos)
                .isNull());
    assertThat(found).isEqualTo(expected);
  }

  private static int scrapeAt(long nanos) {
    return (int) Math.floorDiv(nanos + INTERVAL / 2, INTERVAL);
  }
}
