package io.skerry.lsm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Aliases;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.DeltaRowsWriter;
import io.skerry.rows.Digests;
import io.skerry.rows.HashedRows;
import io.skerry.rows.Keys;
import io.skerry.rows.Numbering;
import io.skerry.rows.Rows;
import io.skerry.rows.Schema;
import io.skerry.rows.Spellings;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.testkit.Heap;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class WriteBufferTest {
  private static final Schema TEN_FIELDS =
      Schema.of("m_", IntStream.range(0, 10).mapToObj(field -> "f" + field).toList());

  private final FileStore store = new Fixtures().start(LsmSettings.defaults());

  @Test
  void anEmptyBufferHoldsNothing() {
    WriteBuffer buffer = new WriteBuffer();
    BufferFeed feed = new BufferFeed(buffer);
    assertThat(buffer.snapshot().isEmpty()).isTrue();
    assertThat(buffer.memoryBytes()).isZero();
    feed.append(rows(0, 1, 0));
    assertThat(buffer.freeze().isEmpty()).isFalse();
    assertThat(buffer.memoryBytes()).isBetween(100L, 3000L);
  }

  @Test
  void reservedRowsAreLoadedByTheirSnapshotAndCountedFromThen() {
    WriteBuffer eager = new WriteBuffer();
    WriteBuffer lazy = new WriteBuffer();
    List<BufferFeed> feeds = List.of(new BufferFeed(eager, 9999), new BufferFeed(lazy, 9999));
    for (int time = 0; time < 2000; time++) {
      Slice batch = new BatchBuilder().point("m", Map.of(), time, 1L).build();
      feeds.forEach(feed -> feed.append(batch));
      lazy.reserve(time == 0 ? 100_000 : 0);
    }
    long copiedBytes = lazy.memoryBytes();

    BufferSnapshot loaded = lazy.snapshot().load();

    assertThat(lazy.snapshot()).isSameAs(loaded);
    assertThat(lazy.memoryBytes()).isGreaterThan(copiedBytes + 2000);
    try (var actual = loaded.scan(Selection.of());
        var expected = eager.snapshot().scan(Selection.of())) {
      assertThat(actual.next() && expected.next()).isTrue();
      assertThat(actual.points().size()).isEqualTo(expected.points().size()).isEqualTo(2000);
    }
  }

  /** Each batch writes its number over two old points and to new points, keys and metrics. */
  @Test
  void otherThreadsSeeExactlyTheBatchesBeforeTheirSnapshot() throws Exception {
    WriteBuffer buffer = new WriteBuffer();
    BufferFeed feed = new BufferFeed(buffer);
    List<Future<?>> checks = new ArrayList<>();
    try (ExecutorService readers = Executors.newFixedThreadPool(3)) {
      for (long batch = 1; batch <= 3000; batch++) {
        feed.append(
            new BatchBuilder()
                .point("m", Map.of("site", "a", "k", "first"), 0, batch)
                .point("m", Map.of("site", "a", "k", "growing"), batch, batch)
                .point("m", Map.of("site", "a", "k", "new" + batch), 0, batch)
                .point("m", Map.of("site", "b", "k", "new" + batch), 0, batch)
                .point("m" + batch, Map.of("site", "a", "k", "wide"), 0, batch)
                .point("m", Map.of("site", "a", "k", "last"), 0, batch)
                .build());
        if (batch % 10 == 0) {
          BufferSnapshot snapshot = buffer.snapshot();
          long count = batch;
          Future<?> check = readers.submit(() -> checkBatches(snapshot, count));
          checks.add(check);
          // Keeps the readers just behind, so that they race with the writes that follow.
          checks.get(Math.max(0, checks.size() - 3)).get();
        }
      }
      for (Future<?> check : checks) {
        check.get();
      }
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void theWriterDoesNotWaitForAReaderThatIsLoadingRows() throws Exception {
    var loading = new CompletableFuture<Void>();
    var written = new CompletableFuture<Void>();
    WriteBuffer buffer =
        new WriteBuffer(
            new SeriesTable(SeriesTable.UNSTORED, new Digests(0)),
            0,
            new Spellings(
                Slice.EMPTY,
                _ -> {
                  loading.complete(null);
                  written.join();
                }));
    BufferFeed feed = new BufferFeed(buffer, Integer.MAX_VALUE);
    Slice key = Keys.encode(Map.of("k", "a"));
    feed.append(
        new BatchBuilder()
            .point("m", Map.of("k", "a"), 0, 0)
            .row(Schema.ofLineAtLevel4("x", List.of("y_z")), key, 0, 0L)
            .row(Schema.ofLineAtLevel4("x_y", List.of("z")), key, 0, 0L)
            .build());
    BufferSnapshot first = buffer.snapshot();
    var reader = new FutureTask<>(first::textCount);
    Thread.ofPlatform().daemon().start(reader);
    loading.get();

    for (int nanos = 1; nanos < 10_000; nanos++) {
      feed.append(new BatchBuilder().point("m", Map.of("k", "a"), nanos, nanos).build());
    }
    written.complete(null);

    assertThat(reader.get()).isEqualTo(4);
    SeriesCursor series = buffer.freeze().scan(Selection.of());
    assertThat(series.next()).isTrue();
    assertThat(series.pointCount()).isEqualTo(10_000);
  }

  @Test
  void aLookUpTellsApartValuesWithOneHash() {
    Map<Integer, String> byHash = new HashMap<>();
    String one = "";
    String other = null;
    for (int number = 0; other == null; number++) {
      one = "s" + number;
      other = byHash.put(ByteKeyTable.hash(one.getBytes(UTF_8), 0, one.length()), one);
    }
    WriteBuffer buffer = new WriteBuffer();
    for (String site : List.of("elsewhere", other, one)) {
      var batch = new BatchBuilder();
      for (int device = 0; device < 20; device++) {
        batch.point("m", Map.of("site", site, "device", "d" + device), 0, 0);
      }
      buffer.append(batch.build());
      var view = store.view(List.of(), List.of(buffer.snapshot()), Long.MIN_VALUE, () -> {});
      assertThat(Model.read(view, Selection.of(Matcher.equal("site", one))))
          .hasSize(site.equals(one) ? 20 : 0);
    }
  }

  private void checkBatches(BufferSnapshot snapshot, long count) {
    var view = store.view(List.of(), List.of(snapshot), Long.MIN_VALUE, () -> {});
    var series = Model.read(view, Selection.of(Matcher.equal("site", "a")));
    assertThat(series).hasSize(2 * (int) count + 3);
    series.forEach(
        (labels, points) -> {
          switch (labels.get("k")) {
            case "first", "last" -> assertThat(points).isEqualTo(Map.of(0L, count));
            case "growing" -> assertThat(points.size()).isEqualTo((int) count);
            default -> assertThat(points.size()).isOne();
          }
        });
  }

  @Test
  void theCountedMemoryIsWhatTheHeapHolds() {
    long before = Heap.inUse();
    WriteBuffer buffer = new WriteBuffer();
    BufferFeed feed = new BufferFeed(buffer);
    for (int first = 0; first < 200_000; first += 100) {
      feed.append(rows(first, 100, 0));
    }
    var view = store.view(List.of(), List.of(buffer.snapshot()), Long.MIN_VALUE, () -> {});
    assertThat(Model.read(view, Selection.of(Matcher.equal("device", "d7")))).hasSize(10);
    feed.append(rows(0, 1, 1));
    long held = Heap.inUse() - before;
    assertThat((double) buffer.memoryBytes() / held).isBetween(0.9, 1.1);
    assertThat(buffer.memoryBytes() / 2_000_000).as("bytes a series").isLessThan(30);
  }

  @Test
  void aFewWideValuesDoNotWidenTheirColumnsAndComeBack() throws IOException {
    Random random = new Random(1);
    var schema = Schema.of("m_", IntStream.range(100, 300).mapToObj(field -> "f" + field).toList());
    var batch = new BatchBuilder();
    Map<Long, Object> ofLastField = new TreeMap<>();
    for (long time = 0; time < 5000; time++) {
      Object[] values = new Object[200];
      for (int field = 0; field < values.length; field++) {
        values[field] =
            switch (random.nextInt(100)) {
              case 0 -> (Object) random.nextDouble();
              case 1 -> random.nextLong();
              default -> random.nextLong(-20, 20);
            };
      }
      ofLastField.put(
          time,
          values[199] instanceof Double wide
              ? new Model.FloatBits(Double.doubleToRawLongBits(wide))
              : values[199]);
      batch.row(schema, Keys.encode(Map.of()), time, values);
    }
    BufferSnapshot buffer = Fixtures.buffer(batch.build());

    assertThat(buffer.memoryBytes() / 1e6).as("bytes a point").isLessThan(2.0);
    Selection last = Selection.of(Matcher.metric("m_f299"));
    var buffered = Model.read(store.view(List.of(), List.of(buffer), 0, () -> {}), last);
    assertThat(buffered.values()).singleElement().isEqualTo(ofLastField);
    List<FileInfo> files = List.of(store.flush(buffer, "file"));
    assertThat(Model.read(store.view(files, List.of(), 0, () -> {}), last)).isEqualTo(buffered);
  }

  @Test
  void appendingAllocatesLittleBeyondWhatItKeeps() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    ByteWriter defined = new ByteWriter();
    ByteWriter rows = new ByteWriter();
    Numbering numbering = new Numbering();
    HashedRows batch = HashedRows.of(rows(0, 5, 0));
    numbering.write(batch, 0, 5, defined, rows);
    Aliases aliases = new Aliases();
    Slice part = DeltaRowsWriter.of(rows.slice());
    WriteBuffer buffer = new WriteBuffer();
    aliases.define(defined.slice(), buffer.table().texts());
    buffer.append(aliases, part);
    buffer.snapshot().contents();
    long before = threads.getCurrentThreadAllocatedBytes();
    for (int round = 0; round < 100_000; round++) {
      // The look-up of each key counts too.
      rows.reset();
      numbering.write(batch, 0, 5, defined, rows);
      buffer.append(aliases, part);
    }
    long garbage = threads.getCurrentThreadAllocatedBytes() - before - buffer.memoryBytes();
    assertThat(garbage / 500_000).as("bytes a row").isLessThan(8);
  }

  @Test
  void theLargestRowsAndKeysComeBack() throws IOException {
    String text = "x".repeat(Rows.MAX_VALUES_BYTES - 16);
    Map<String, String> labels = Map.of("k", "v".repeat(Rows.MAX_KEY_BYTES - 4));
    BatchBuilder batch = new BatchBuilder();
    for (long time = 0; time < 20; time++) {
      batch.row(Schema.of("text", "number"), Keys.encode(labels), time, text + time, time);
    }
    BufferSnapshot buffer = Fixtures.buffer(batch.build());
    var buffered = Model.read(store.view(List.of(), List.of(buffer), 0, () -> {}), Selection.of());
    List<FileInfo> files = List.of(store.flush(buffer, "file"));
    assertThat(Model.read(store.view(files, List.of(), 0, () -> {}), Selection.of()))
        .isEqualTo(buffered);
    assertThat(buffered.values().stream().map(points -> points.get(19L)))
        .containsExactlyInAnyOrder(text + 19, 19L);
  }

  private static Slice rows(int firstDevice, int count, long nanos) {
    BatchBuilder batch = new BatchBuilder();
    for (int device = firstDevice; device < firstDevice + count; device++) {
      Slice key =
          Keys.encode(Map.of("device", "d" + device, "site", "s" + device / 100, "zone", "z1"));
      batch.row(
          TEN_FIELDS,
          key,
          nanos,
          IntStream.range(0, 10).mapToObj(field -> 230.5 + field).toArray());
    }
    return batch.build();
  }
}
