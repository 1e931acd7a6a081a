package io.skerry.lsm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.Compaction.Coding;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import io.skerry.rows.Spellings;
import io.skerry.series.LabelSink;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import io.skerry.testkit.Heap;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What buffers and scans say that they take covers the real heap, whatever the data's shape. */
final class HeapChargeTest {
  /** The collector's rounding, and the objects whose size no input decides. */
  private static final long SLACK_BYTES = 3 << 20;

  /** Each row has a random run of {@code width} of the fields, under one of the measurements. */
  record Shape(
      int rows, int keys, int keyBytes, int measurements, int nameBytes, int fields, int width) {
    static Shape random(long seed) {
      Random random = new Random(seed);
      int width = 1 << random.nextInt(10);
      int keyBytes = 1 << random.nextInt(10);
      int rows = Math.min(50_000 / width, 10_000_000 / keyBytes);
      return new Shape(
          rows,
          Math.max(1, rows >> random.nextInt(8)),
          keyBytes,
          1 << random.nextInt(16),
          1 << random.nextInt(10),
          width << random.nextInt(3),
          width);
    }

    Slice batch(long seed) {
      Random random = new Random(seed);
      BatchBuilder batch = new BatchBuilder();
      Object[] values = new Object[width];
      Arrays.fill(values, 1L);
      for (int row = 0; row < rows; row++) {
        int first = random.nextInt(fields - width + 1);
        List<String> suffixes =
            IntStream.range(first, first + width).mapToObj(field -> "f" + field).toList();
        batch.row(
            Schema.of("m".repeat(nameBytes) + row % measurements + "_", suffixes),
            Keys.encode(Map.of("device", "d" + row % keys, "pad", "p".repeat(keyBytes))),
            seed * rows + row,
            values);
      }
      return batch.build();
    }
  }

  /** Keeps the account that a query would. */
  private static final class Account implements ScanGuard {
    long bytes;
    long peakBytes;
    long points;

    @Override
    public void check() {}

    @Override
    public void reserve(long more) {
      bytes += more;
      peakBytes = Math.max(peakBytes, bytes);
    }

    @Override
    public void release(long less) {
      bytes -= less;
    }

    @Override
    public void admitPoints(int count) {
      points = Math.max(points, count);
    }
  }

  private final FileStore store = new Fixtures().start(LsmSettings.defaults());

  static Stream<Shape> shapes() {
    return Stream.concat(
        Stream.of(
            // Long names, in schemas that all differ, and then with no name twice.
            new Shape(10, 1, 1, 1, 1000, 10_000, 9000),
            new Shape(4, 1, 1, 4, 1000, 9000, 9000),
            // A fleet, long keys, and a metric for each key.
            new Shape(100_000, 100_000, 20, 1, 5, 2, 2),
            new Shape(2000, 2000, 8000, 1, 5, 1, 1),
            new Shape(60_000, 60_000, 1, 60_000, 20, 1, 1)),
        LongStream.range(0, Long.getLong("skerry.shapes", 3)).mapToObj(Shape::random));
  }

  @ParameterizedTest
  @MethodSource("shapes")
  void theChargeCoversTheHeapAndEveryPointComesBack(Shape shape) throws IOException {
    Slice batch = shape.batch(0);
    long before = Heap.inUse();
    BufferSnapshot buffer = Fixtures.buffer(batch);
    assertThat(Heap.inUse() - before).isLessThan(buffer.memoryBytes() + SLACK_BYTES);
    assertThat(buffer.memoryBytes()).isLessThan(20L * batch.length() + 4096);

    List<FileInfo> files =
        List.of(
            store.flush(Fixtures.buffer(shape.batch(1)), "a"),
            store.flush(Fixtures.buffer(shape.batch(2)), "b"));
    assertThat(files.getFirst().bytes()).isLessThan(4L * batch.length());
    long points = 3L * shape.rows * shape.width;
    SeriesSnapshot view = store.view(files, List.of(buffer), 0, () -> {});
    // This also fills the cache, which has a limit of its own.
    assertThat(countPoints(view, Selection.of(), ScanGuard.NONE)).isEqualTo(points);
    checkScan(view, Selection.of());
    checkScan(view, Selection.of(new Matcher(Matcher.Type.NOT_EQUAL, "device", "d1")));

    List<FileInfo> merged = Fixtures.merge(store, new Compaction(files, 0, Coding.QUICK), "m");
    view = store.view(merged, List.of(buffer), 0, () -> {});
    assertThat(countPoints(view, Selection.of(), ScanGuard.NONE)).isEqualTo(points);
  }

  /** A table may take six times a full buffer, at 60 bytes a key. */
  @Test
  void aFewRowsTakeLittleForTheOtherKeysOfALargeTable() {
    int keys = 300_000;
    WriteBuffer first = new WriteBuffer();
    first.append(pointsOf(0, keys));
    SeriesTable table = first.table();
    var buffer = new WriteBuffer(table, table.heapBytes(), new Spellings());
    buffer.append(pointsOf(keys - 10, keys));
    buffer.append(pointsOf(keys - 10, keys));
    BufferSnapshot rows = buffer.freeze();
    assertThat(rows.memoryBytes()).isLessThan(6L * keys);
    SeriesSnapshot view = store.view(List.of(), List.of(rows), 0, () -> {});
    assertThat(countPoints(view, Selection.of(), ScanGuard.NONE)).isEqualTo(10);
  }

  private static Slice pointsOf(int fromKey, int toKey) {
    BatchBuilder batch = new BatchBuilder();
    IntStream.range(fromKey, toKey).forEach(key -> batch.point("m", Map.of("k", "k" + key), 1, 1L));
    return batch.build();
  }

  private static void checkScan(SeriesSnapshot view, Selection selection) {
    Account account = new Account();
    long before = Heap.inUse();
    try (SeriesCursor cursor = view.open(selection, account)) {
      for (int series = 0; cursor.next(); series++) {
        if (series == 0 || series == 30_000) {
          assertThat(Heap.inUse() - before)
              .isLessThan(account.bytes + 40 * account.points + SLACK_BYTES);
        }
      }
    }
    assertThat(account.peakBytes).as("far below a query's limit").isLessThan(32 << 20);
  }

  @Test
  void aSelectorWithOnlyANameCostsWhatItsSeriesDo() throws IOException {
    Slice others = new Shape(100_000, 100_000, 50, 100_000, 10, 1, 1).batch(0);
    BatchBuilder rare = new BatchBuilder();
    for (int device = 0; device < 15; device++) {
      rare.point("rare", Map.of("device", "d" + 6000 * device + "x"), 1, 1L);
    }
    BufferSnapshot buffer = Fixtures.buffer(others, rare.build());
    List<FileInfo> files = List.of(store.flush(buffer, "a"), store.flush(buffer, "b"));
    assertThat(files.getFirst().indexBytes()).isLessThan(64 << 10);

    Account account = new Account();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    SeriesSnapshot view = store.view(files, List.of(), 0, () -> {});
    assertThat(countPoints(view, Selection.of(Matcher.metric("rare")), account)).isEqualTo(15);
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(4 << 20);
    assertThat(account.peakBytes).isLessThan(1 << 20);
    for (String absent : List.of("a", "mmmmmmmmmm5", "z")) {
      assertThat(countPoints(view, Selection.of(Matcher.metric(absent)), account)).isZero();
    }
    var some =
        new Matcher(Matcher.Type.REGEX, "__name__", "a|mmmmmmmmmm0_f0|mmmmmmmmmm777_f0|n|rare");
    assertThat(countPoints(view, Selection.of(some), account)).isEqualTo(17);
  }

  @Test
  void manyLabelNamesDoNotGrowTheIndex() throws IOException {
    BatchBuilder batch = new BatchBuilder().point("m", Map.of(), 1, 1L);
    for (int name = 0; name < 20_000; name++) {
      batch.point("m", Map.of("a" + name, "x", "site", "s" + name % 2, "z" + name, "y"), 1, 1L);
    }
    List<FileInfo> files = List.of(store.flush(Fixtures.buffer(batch.build()), "a"));
    assertThat(files.getFirst().indexBytes()).isLessThan(32 << 10);
    SeriesSnapshot view = store.view(files, List.of(), 0, () -> {});
    Map.of(
            Matcher.equal("a7", "x"),
            1,
            Matcher.equal("z7", "y"),
            1,
            Matcher.equal("site", "s1"),
            10_000,
            Matcher.equal("b", "x"),
            0)
        .forEach(
            (matcher, count) ->
                assertThat(countPoints(view, Selection.of(matcher), ScanGuard.NONE))
                    .isEqualTo((long) count));
    Set<String> names = new HashSet<>();
    view.labelNames(Selection.of(), ScanGuard.NONE, LabelSink.of(names::add));
    assertThat(names.size()).isEqualTo(40_002);
  }

  @Test
  void aFileSkipsTheValuesThatAreTooHighForALimit() throws IOException {
    List<FileInfo> files =
        List.of(
            store.flush(Fixtures.buffer(new Shape(20_000, 20_000, 1, 1, 1, 1, 1).batch(0)), "a"));
    List<String> offered = new ArrayList<>();
    LabelSink upToD10 =
        (bytes, from, to) -> {
          offered.add(new String(bytes, from, to - from, UTF_8));
          return offered.getLast().compareTo("d10") < 0;
        };
    store
        .view(files, List.of(), 0, () -> {})
        .labelValues("device", Selection.of(), ScanGuard.NONE, upToD10);
    assertThat(offered).containsExactly("d0", "d1", "d2", "d10", "d100", "d1000", "d10000");
  }

  private static long countPoints(SeriesSnapshot view, Selection selection, ScanGuard guard) {
    long points = 0;
    try (SeriesCursor cursor = view.open(selection, guard)) {
      while (cursor.next()) {
        points += cursor.points().size();
      }
    }
    return points;
  }
}
