package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Digests;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import io.skerry.rows.Spellings;
import io.skerry.series.Floats;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.ScanBuffers;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Rules on several threads share the decoded ends of the newest files. Some series are too busy,
 * too old or too finely timed to be kept there, and some readers have no room for all.
 */
final class FileEndsTest {
  private static final long SECOND = 1_000_000_000;
  private static final int DEVICES = 120;

  private static final class Rule implements ScanGuard {
    private final int batchBytes;
    private final ScanBuffers held;
    private long bytes;
    private long peakBytes;

    Rule(int batchBytes) {
      this.batchBytes = batchBytes;
      // As on a node that is short of memory.
      held = new ScanBuffers(this, 16L * batchBytes);
    }

    @Override
    public void check() {}

    @Override
    public boolean wantsText() {
      return false;
    }

    @Override
    public int batchBytes() {
      return batchBytes;
    }

    @Override
    public void reserve(long more) {
      bytes += more;
      peakBytes = Math.max(peakBytes, bytes);
    }

    @Override
    public void hold(long more, long cachedBytes, Runnable letGo) {
      held.hold(more, cachedBytes, letGo);
    }

    @Override
    public void release(long fewer) {
      bytes -= fewer;
      assertThat(bytes).isNotNegative();
    }
  }

  private final Fixtures fixtures = new Fixtures();
  private FileStore store = fixtures.start(LsmSettings.defaults());
  private final List<FileInfo> files = new ArrayList<>();
  private SeriesTable table = new SeriesTable(1, new Digests(0));
  private WriteBuffer live = new WriteBuffer(table, 0, new Spellings());

  /** By device, its numbers. */
  private final Map<Integer, NavigableMap<Long, Double>> model = new TreeMap<>();

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("skerry.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyRuleGetsThePointsThatItNeeds(long seed) throws Exception {
    Random random = new Random(seed * 0x9e3779b97f4a7c15L);
    if (seed % 4 == 3) {
      store = fixtures.start(LsmSettings.defaults().withMemoryCacheBytes(96 << 10));
    }
    long now = seed % 2 == 0 ? 1_800_000_000 * SECOND : -100 * SECOND;
    int threads = seed % 4 == 0 ? 1 : 3;
    try (ExecutorService readers = Executors.newFixedThreadPool(threads)) {
      for (int step = 1; step <= 14; step++) {
        if (step > 1 && random.nextInt(3) > 0) {
          flush(random.nextInt(5) == 0 ? new SeriesTable(step + 1, new Digests(step)) : table);
        }
        long before = now;
        now += SECOND * random.nextInt(2, 50);
        writeBetween(before, now, random);
        SeriesSnapshot view = view();
        List<Future<?>> rules = new ArrayList<>();
        for (int rule = 0; rule < 9; rule++) {
          Selection range = rangeNear(now, random);
          var guard = new Rule(random.nextInt(4) == 0 ? 4 << 10 : 2 << 20);
          rules.add(readers.submit(() -> check(view, range, guard)));
        }
        for (Future<?> rule : rules) {
          rule.get();
        }
      }
    }
    assertThat(wideScans()).isGreaterThan(5);

    // Of two threads that open a file at once, one leaves its lists to be evicted.
    if (threads == 1) {
      files.forEach(file -> store.forget(file.name()));
      assertThat(fixtures.metrics.value("skerry_file_cache_bytes", "cache", "memory"))
          .as("nothing outlasts its file")
          .isZero();
    }
  }

  @Test
  void aRuleOverManyBusyFilesNeedsLittleMemoryForTheirEnds() throws IOException {
    for (int second = 0; second < 60; second += 4) {
      var batch = new BatchBuilder();
      for (long nanos = second * SECOND; nanos < (second + 4) * SECOND; nanos += SECOND / 10) {
        for (int device = 0; device < 300; device++) {
          put(batch, device, nanos, (double) device);
        }
      }
      if (second > 0) {
        flush(table);
      }
      live.append(batch.build());
    }
    var range =
        new Selection(List.of(Matcher.metric("a")), 0, 60 * SECOND, Selection.Need.ALL_POINTS);
    for (int read = 0; read < 2; read++) {
      var guard = new Rule(64 << 10);
      check(view(), range, guard);
      assertThat(guard.peakBytes).as("half of what a query may have").isLessThan(32 * (64 << 10));
    }
    assertThat(wideScans()).isEqualTo(2);
  }

  private void writeBetween(long from, long to, Random random) {
    var batch = new BatchBuilder();
    List<Integer> devices = new ArrayList<>(IntStream.range(0, DEVICES).boxed().toList());
    Collections.shuffle(devices, random);
    for (int device : devices) {
      long period = device == 0 ? SECOND / 20 : SECOND * (1 + device % 12);
      long ahead = device == 1 && random.nextInt(4) == 0 ? 40 * SECOND : 0;
      boolean isSilent = device % 5 == 4 && random.nextInt(3) > 0;
      for (long nanos = Math.ceilDiv(from, period) * period;
          nanos < to && !isSilent;
          nanos += period) {
        put(batch, device, nanos + ahead + (device == 2 ? random.nextInt(3) : 0), value(random));
      }
      if (random.nextInt(8) == 0) {
        // A correction, or a late point whose age in microseconds may overflow an int.
        long age = SECOND * random.nextInt(random.nextBoolean() ? 100 : 5000);
        put(batch, device, Math.floorDiv(to - age, period) * period, value(random));
      }
    }
    live.append(batch.build());
  }

  private static Object value(Random random) {
    return switch (random.nextInt(600)) {
      case 0 -> Double.longBitsToDouble(Points.STALE_BITS);
      case 1 -> Double.NaN;
      case 2, 3 -> "off";
      case 4, 5, 6 -> random.nextLong();
      default -> random.nextDouble();
    };
  }

  private void put(BatchBuilder batch, int device, long nanos, Object value) {
    var labels = Map.of("device", "" + device, "zone", "" + device % 3);
    batch.row(Schema.of("a"), Keys.encode(labels), nanos, value);
    NavigableMap<Long, Double> numbers = model.computeIfAbsent(device, _ -> new TreeMap<>());
    if (value instanceof Number number) {
      numbers.put(nanos, number.doubleValue());
    } else {
      numbers.remove(nanos);
    }
  }

  /** A rule over a range, or a short graph of latest values, of all devices, most or a few. */
  private static Selection rangeNear(long now, Random random) {
    List<Matcher> matchers = new ArrayList<>(List.of(Matcher.metric("a")));
    switch (random.nextInt(4)) {
      case 0 -> matchers.add(new Matcher(Matcher.Type.NOT_EQUAL, "zone", "1"));
      case 1 -> matchers.add(new Matcher(Matcher.Type.REGEX, "device", "0|2|9|" + now % DEVICES));
      default -> {}
    }
    long end = now - SECOND * random.nextInt(-20, 40);
    long start = end - SECOND * random.nextInt(80) + random.nextInt(2);
    start = Math.min(start, end);
    return random.nextBoolean()
        ? new Selection(matchers, start, end, Selection.Need.ALL_POINTS)
        : new Selection(matchers, start - 1500 * SECOND, end, Selection.Need.ALL_POINTS)
            .withFirstInstant(start);
  }

  private void check(SeriesSnapshot view, Selection range, Rule guard) {
    Map<Integer, NavigableMap<Long, Double>> found = new TreeMap<>();
    try (SeriesCursor series = view.open(range, guard)) {
      while (series.next()) {
        int device = Integer.parseInt(series.key().toLabels().get("device"));
        assertThat(found.put(device, needed(numbersOf(series), range))).isNull();
      }
    }
    model.forEach(
        (device, numbers) -> {
          byte[] key =
              Keys.encode(Map.of("device", "" + device, "zone", "" + device % 3)).toArray();
          var within = numbers.subMap(range.minNanos(), true, range.maxNanos(), true);
          assertThat(found.getOrDefault(device, new TreeMap<>()))
              .as("device %d in %s", device, range)
              .isEqualTo(range.matchesKey(key, 0, key.length) ? needed(within, range) : Map.of());
        });
  }

  /** As PromQL reads them: the floats, where a cursor has them. */
  private static NavigableMap<Long, Double> numbersOf(SeriesCursor series) {
    NavigableMap<Long, Double> numbers = new TreeMap<>();
    Floats floats = series.floats();
    if (floats != null) {
      for (int at = 0; at < floats.size(); at++) {
        assertThat(numbers.isEmpty() || numbers.lastKey() < floats.timestamps()[at]).isTrue();
        numbers.put(floats.timestamps()[at], floats.values()[at]);
      }
      return numbers;
    }
    Points points = series.points();
    for (int at = 0; at < points.size(); at++) {
      if (points.kinds()[at] != Points.STRING) {
        numbers.put(points.timestamps()[at], points.number(at));
      }
    }
    return numbers;
  }

  private static NavigableMap<Long, Double> needed(
      NavigableMap<Long, Double> all, Selection range) {
    Long from = all.floorKey(range.firstInstantNanos());
    return from == null ? all : all.tailMap(from, true);
  }

  private void flush(SeriesTable next) throws IOException {
    files.add(store.flush(live.freeze(), "f" + files.size()).withTable(table.id()));
    table = next;
    live = new WriteBuffer(table, 0, new Spellings());
  }

  private double wideScans() {
    return fixtures.metrics.value("skerry_storage_wide_scans_total", "outcome", "served");
  }

  private SeriesSnapshot view() {
    return store.view(List.copyOf(files), List.of(live.snapshot()), Long.MIN_VALUE, () -> {});
  }
}
