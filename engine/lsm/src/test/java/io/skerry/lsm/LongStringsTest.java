package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.lsm.Compaction.Coding;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import io.skerry.series.Labels;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A count of points says little about the heap that strings take. */
final class LongStringsTest {
  private static final LsmSettings SETTINGS = LsmSettings.defaults().withMergeHeapBytes(4 << 20);
  private static final String FILLING = "x".repeat(20_000);

  private final Fixtures fixtures = new Fixtures();
  private final FileStore store = fixtures.start(SETTINGS);
  private final Model model = new Model();
  private final List<FileInfo> files = new ArrayList<>();

  @Test
  void aReadInPartsHoldsFewOfThem() throws IOException {
    flush(300, row -> row, row -> row + FILLING);
    ExportGuard export = new ExportGuard();
    int points = 0;
    try (SeriesCursor cursor = view(files).open(Selection.of(), export)) {
      while (cursor.next()) {
        do {
          points += cursor.points().size();
        } while (cursor.nextPart());
      }
    }
    assertThat(points).isEqualTo(2 * 300);
    assertThat(export.heaviest()).isLessThan(75_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMergeKeepsToItsHeapAndToTheLastWrites(boolean overlapping) throws IOException {
    Random random = new Random(1);
    for (int file = 0; file < 6; file++) {
      int first = 300 * file;
      flush(
          random.nextInt(50, 300),
          row -> overlapping ? random.nextInt(600) : first + row,
          row -> random.nextInt(4) == 0 ? (Object) 7L : first + row + FILLING);
    }
    model.check(view(files), Selection.of());
    List<FileInfo> merged = Fixtures.merge(store, new Compaction(files, 0, Coding.DENSE), "once");
    assertThat(merged).allMatch(file -> file.bytes() < SETTINGS.mergeHeapBytes() / 2);
    model.check(view(merged), Selection.of());

    model.dropBefore(250);
    model.check(
        view(Fixtures.merge(store, new Compaction(merged, 250, Coding.QUICK), "twice")),
        Selection.of());
  }

  @Test
  void aRepeatedStringDoesNotCutAChunk() throws IOException {
    FileInfo repeated = flush(256, row -> row, row -> row % 2 + FILLING);
    assertThat(repeated.bytes()).isLessThan(3L * FILLING.length());
  }

  /** Flushes rows of a number and of a note, which share their times. */
  private FileInfo flush(int rows, IntUnaryOperator time, IntFunction<Object> note)
      throws IOException {
    BatchBuilder batch = new BatchBuilder();
    for (int row = 0; row < rows; row++) {
      int nanos = time.applyAsInt(row);
      Object value = note.apply(row);
      batch.row(Schema.of("count", "note"), Keys.encode(Map.of()), nanos, row, value);
      model.put(Labels.of(Labels.METRIC_NAME, "count"), nanos, (long) row);
      model.put(Labels.of(Labels.METRIC_NAME, "note"), nanos, value);
    }
    files.add(store.flush(Fixtures.buffer(batch.build()), "f" + files.size()));
    return files.getLast();
  }

  private SeriesSnapshot view(List<FileInfo> listed) {
    return store.view(listed, List.of(), Long.MIN_VALUE, () -> {});
  }
}
