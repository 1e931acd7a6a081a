package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Digests;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import io.skerry.rows.Spellings;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesSnapshot;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Other threads read snapshots while the writer turns their tails into blocks. The shapes reach the
 * limits of a group, of a block and of a packed column.
 */
final class RacingReadsTest {
  private static final int BATCHES = 30;
  private static final long MILLI = 1_000_000;

  private static final ScanGuard NUMBERS_ONLY =
      new ScanGuard() {
        @Override
        public void check() {}

        @Override
        public boolean wantsText() {
          return false;
        }
      };

  private record Shape(int devices, int fields, int rowsPerBatch, int textLength) {}

  private static final List<Shape> SHAPES =
      List.of(
          new Shape(2600, 1, 1500, 3),
          new Shape(2, 1, 1500, 3),
          new Shape(40, 400, 20, 3),
          new Shape(30, 3, 100, 60_000));

  private static final List<Long> FIRST_TIMES =
      List.of(
          -15_000 * MILLI,
          1_800_000_000_000L * MILLI,
          Long.MIN_VALUE,
          Long.MAX_VALUE - MILLI * 32_000);

  private record Row(int device, List<String> metrics, long nanos, Object[] values) {}

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("skerry.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReaderSeesJustItsSnapshot(long seed) throws Exception {
    Random random = new Random(seed * 0x9e3779b97f4a7c15L);
    Shape shape = SHAPES.get((int) (seed % SHAPES.size()));
    long first = pick(random, FIRST_TIMES);
    boolean isAwkward = shape.textLength > 3 || random.nextBoolean();
    List<Row> rows = new ArrayList<>();
    List<Slice> batches = new ArrayList<>();
    for (int step = 0; step < BATCHES; step++) {
      var batch = new BatchBuilder();
      for (int at = 0; at < shape.rowsPerBatch; at++) {
        Row row = row(random, shape, first, step, isAwkward);
        batch.row(
            Schema.of("", row.metrics), Keys.encode(labels(row.device)), row.nanos, row.values);
        rows.add(row);
      }
      batches.add(batch.build());
    }
    FileStore store = new Fixtures().start(LsmSettings.defaults());
    var table = new SeriesTable(1, new Digests(0));
    var live = new WriteBuffer(table, 0, new Spellings());
    List<FileInfo> files = new ArrayList<>();
    List<Future<?>> reads = new ArrayList<>();
    try (ExecutorService readers = Executors.newFixedThreadPool(3)) {
      for (int step = 0; step < BATCHES; step++) {
        live.append(batches.get(step));
        boolean flushes = step == 5 || step == BATCHES - 1;
        if (flushes || random.nextBoolean()) {
          List<Row> written = rows.subList(0, (step + 1) * shape.rowsPerBatch);
          var view =
              store.view(List.copyOf(files), List.of(live.snapshot()), Long.MIN_VALUE, () -> {});
          var own = new Random(random.nextLong());
          reads.add(readers.submit(() -> check(view, written, shape, own)));
        }
        if (flushes) {
          files.add(store.flush(live.freeze(), "f" + step));
          live = new WriteBuffer(table, 0, new Spellings());
        }
      }
      for (Future<?> read : reads) {
        read.get();
      }
    }
    check(store.view(files, List.of(), Long.MIN_VALUE, () -> {}), rows, shape, random);
  }

  private static Row row(Random random, Shape shape, long first, int step, boolean isAwkward) {
    int device = random.nextInt(shape.devices);
    int fields = isAwkward && random.nextInt(2000) == 0 ? shape.fields + 1 : shape.fields;
    int second = random.nextInt(10) == 0 ? random.nextInt(step + 1) : step;
    long nanos =
        first + MILLI * (1000L * second + 10L * random.nextInt(shape.devices > 2 ? 2 : 100));
    if (random.nextInt(3000) == 0) {
      nanos = pick(random, List.of(Long.MIN_VALUE, Long.MAX_VALUE, nanos + 1, -1L));
    }
    List<String> metrics = IntStream.range(0, fields).mapToObj(field -> "m" + field).toList();
    Object[] values =
        metrics.stream().map(_ -> value(random, isAwkward ? shape.textLength : 0)).toArray();
    return new Row(device, metrics, nanos, values);
  }

  private static Object value(Random random, int textLength) {
    return switch (random.nextInt(30)) {
      case 0 -> pick(random, List.of(Double.longBitsToDouble(Points.STALE_BITS), -0.0, Double.NaN));
      case 1 ->
          pick(
              random,
              List.of(Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong() >> random.nextInt(64)));
      case 2 -> BigInteger.ONE.shiftLeft(63).add(new BigInteger(63, random));
      case 3 -> textLength > 0 ? "x".repeat(random.nextInt(textLength)) : random.nextGaussian();
      default -> BigDecimal.valueOf(random.nextInt(-9999, 9999), random.nextInt(4));
    };
  }

  private static void check(SeriesSnapshot view, List<Row> written, Shape shape, Random random) {
    int field = random.nextInt(shape.fields);
    Model model = new Model();
    for (Row row : written) {
      Labels.Builder series = Labels.builder().set(Labels.METRIC_NAME, "m" + field);
      labels(row.device).forEach(series::set);
      model.put(series.build(), row.nanos, row.values[field]);
    }
    List<Matcher> matchers = new ArrayList<>(List.of(Matcher.metric("m" + field)));
    var all =
        new Selection(
            List.copyOf(matchers), Long.MIN_VALUE, Long.MAX_VALUE, Selection.Need.ALL_POINTS);
    assertThat(Model.read(view, all).equals(model.expected(all))).as("%s", all).isTrue();

    if (random.nextBoolean()) {
      matchers.add(Matcher.equal("site", "s" + random.nextInt(2)));
    }
    long max = pick(random, written).nanos;
    long min = max - MILLI * random.nextInt(9000);
    var range = new Selection(matchers, min > max ? max : min, max, Selection.Need.ALL_POINTS);
    var expected = numbers(model.expected(range), false);
    assertThat(numbers(Model.read(view, range, NUMBERS_ONLY), false)).isEqualTo(expected);
    var latest = Model.read(view, range.withNeed(Selection.Need.LATEST_NUMBER), NUMBERS_ONLY);
    assertThat(numbers(latest, true)).isEqualTo(numbers(expected, true));
  }

  private static Map<Labels, NavigableMap<Long, Object>> numbers(
      Map<Labels, NavigableMap<Long, Object>> all, boolean onlyLast) {
    Map<Labels, NavigableMap<Long, Object>> found = new TreeMap<>();
    all.forEach(
        (labels, points) -> {
          var numbers = new TreeMap<>(points);
          numbers.values().removeIf(String.class::isInstance);
          if (!numbers.isEmpty()) {
            found.put(labels, onlyLast ? numbers.tailMap(numbers.lastKey(), true) : numbers);
          }
        });
    return found;
  }

  private static Map<String, String> labels(int device) {
    return Map.of("device", "d" + device, "site", "s" + device % 20);
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
