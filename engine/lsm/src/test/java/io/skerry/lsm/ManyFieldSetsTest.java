package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Flushes and reads of a buffer cost what it holds, however its rows choose their fields. */
final class ManyFieldSetsTest {
  private static final long SECOND = 1_000_000_000;

  private final FileStore store = new Fixtures().start(LsmSettings.defaults());

  private static final class Account implements ScanGuard {
    long bytes;
    long peakBytes;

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
  }

  @Test
  void overlappingSetsDoNotGiveEachSeriesItsOwnTimes() throws IOException {
    List<Schema> sets =
        IntStream.range(0, 8)
            .mapToObj(
                bit ->
                    Schema.of(
                        "rtu_",
                        IntStream.range(1, 256)
                            .filter(field -> (field >> bit & 1) == 1)
                            .mapToObj(field -> "f" + field)
                            .toList()))
            .toList();
    Random random = new Random(1);
    BatchBuilder batch = new BatchBuilder();
    for (int device = 0; device < 2000; device++) {
      for (int turn = 0; turn < sets.size(); turn++) {
        // The last two share their time, so that one overwrites half of the other.
        long nanos = turn >= 6 ? -device : random.nextLong(100 * SECOND);
        batch.row(sets.get(turn), key(device), nanos, values(128, turn % 2));
      }
    }
    assertFlushesSmall(Fixtures.buffer(batch.build()));
  }

  @Test
  void aCorrectionOfEachFieldDoesNotEither() throws IOException {
    List<String> fields = IntStream.range(0, 50).mapToObj(field -> "f" + field).toList();
    Random random = new Random(1);
    BatchBuilder batch = new BatchBuilder();
    for (int device = 0; device < 300; device++) {
      for (int row = 0; row < 200; row++) {
        batch.row(Schema.of("m_", fields), key(device), random.nextLong(SECOND), values(50, 1));
      }
      for (String field : fields) {
        batch.row(Schema.of("m_" + field), key(device), SECOND + random.nextLong(SECOND), 2L);
      }
    }
    assertFlushesSmall(Fixtures.buffer(batch.build()));
  }

  private void assertFlushesSmall(BufferSnapshot buffer) throws IOException {
    FileInfo file = store.flush(buffer, "a");
    assertThat(file.bytes()).isLessThan(2 * buffer.memoryBytes());
    long expected = digest(view(buffer), ScanGuard.NONE);
    assertThat(digest(store.view(List.of(file), List.of(), 0, () -> {}), ScanGuard.NONE))
        .isEqualTo(expected);
    List<FileInfo> merged =
        Fixtures.merge(store, new Compaction(List.of(file), 0, Compaction.Coding.QUICK), "m");
    assertThat(digest(store.view(merged, List.of(), 0, () -> {}), ScanGuard.NONE))
        .isEqualTo(expected);
  }

  @Test
  void aReadHoldsLittleForEachOfManyMetrics() throws IOException {
    int metrics = 60_000;
    BufferSnapshot buffer = measurements(metrics, ".");
    Account account = new Account();
    long read = digest(view(buffer), account);
    assertThat(account.peakBytes).isLessThan(250L * metrics);
    List<FileInfo> files = List.of(store.flush(buffer, "a"));
    assertThat(read).isEqualTo(digest(store.view(files, List.of(), 0, () -> {}), ScanGuard.NONE));
  }

  @Test
  void aReadOfManyMetricsSeesItsSnapshotWhileTheirTailsAreSealed() {
    WriteBuffer buffer = new WriteBuffer();
    BufferFeed feed = new BufferFeed(buffer);
    BatchBuilder first = new BatchBuilder();
    for (int metric = 0; metric < 5000; metric++) {
      first.row(Schema.of("m" + metric), key(0), 1, 1L);
      first.row(Schema.of("m" + metric), key(0), 2, 2L);
    }
    feed.append(first.build());
    try (SeriesCursor cursor = view(buffer.snapshot()).open(Selection.of(), ScanGuard.NONE)) {
      assertThat(cursor.next()).isTrue();
      BatchBuilder later = new BatchBuilder();
      IntStream.range(0, 2000).forEach(row -> later.row(Schema.of("m999"), key(0), row, 7L));
      feed.append(later.build());
      buffer.snapshot().load();
      int series = 0;
      do {
        series++;
        assertThat(cursor.points().size()).isEqualTo(2);
      } while (cursor.next());
      assertThat(series).isEqualTo(5000);
    }
  }

  @Test
  void aReadOfOtherLabelsDoesNotLookAtTheirNames() {
    SeriesSnapshot view = view(measurements(100_000, "."));
    int[] names = {0};
    Selection other =
        Selection.of(
            Matcher.equal("device", "d1"),
            Matcher.testing("__name__", "counted", _ -> ++names[0] > 0));
    assertThat(view.open(other, ScanGuard.NONE).next()).isTrue();
    assertThat(names[0]).isLessThan(100);
  }

  @Test
  void aBufferIsFullBeforeItHasMoreMetricsThanAReadHasMemoryFor() {
    WriteBuffer buffer = new WriteBuffer();
    int metrics = 0;
    while (!buffer.isFull()) {
      BatchBuilder batch = new BatchBuilder();
      for (int row = 0; row < 10_000; row++) {
        batch.row(Schema.of("m" + metrics++), key(0), 1, 1L);
      }
      buffer.append(batch.build());
    }
    assertThat(metrics).isBetween(100_000, 300_000);
  }

  @Test
  void namesInDoubtAreDecidedInAFewPassesOverTheBuffer() {
    assertThat(allocatedToName(240_000)).isLessThan(5 * allocatedToName(80_000));
  }

  private long allocatedToName(int count) {
    BufferSnapshot buffer = measurements(count, "_");
    assertThat(buffer.hasNamesInDoubt()).isTrue();
    return allocated(() -> new StoredSpellings((RegionView) view(buffer)).nameAll());
  }

  private static long allocated(Runnable work) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    work.run();
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  /** All but one are of one device. */
  private static BufferSnapshot measurements(int count, String separator) {
    BatchBuilder batch = new BatchBuilder();
    for (int line = 0; line < count; line++) {
      Schema schema = Schema.ofLine("h" + line + separator + "a", List.of("v"));
      batch.row(schema, key(line == 0 ? 1 : 0), line, (long) line);
    }
    return Fixtures.buffer(batch.build());
  }

  private SeriesSnapshot view(BufferSnapshot buffer) {
    return store.view(List.of(), List.of(buffer), 0, () -> {});
  }

  private static Slice key(int device) {
    return Keys.encode(Map.of("device", "d" + device));
  }

  private static Object[] values(int count, long value) {
    return IntStream.range(0, count).mapToObj(_ -> value).toArray();
  }

  /** Of every series' name and points, in any order of series. */
  private static long digest(SeriesSnapshot view, ScanGuard guard) {
    long sum = 0;
    try (SeriesCursor cursor = view.open(Selection.of(), guard)) {
      while (cursor.next()) {
        long hash = cursor.key().metric().hashCode();
        Points points = cursor.points();
        for (int index = 0; index < points.size(); index++) {
          hash = (hash * 31 + points.timestamps()[index]) * 31 + (long) points.number(index);
        }
        sum += hash;
      }
    }
    return sum;
  }
}
