package io.skerry.lsm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.Compaction.Coding;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.file.ColumnWriter;
import io.skerry.lsm.file.FileImage;
import io.skerry.lsm.file.FileWriter;
import io.skerry.lsm.file.PackedKeys;
import io.skerry.rows.Values;
import io.skerry.series.Labels;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files as 0.1.0 and 0.2.0 wrote them, with 256 points in a chunk however long their strings. */
final class OversizedPagesTest {
  private static final LsmSettings SETTINGS = LsmSettings.defaults().withMergeHeapBytes(4 << 20);

  private final Fixtures fixtures = new Fixtures();
  private final Model model = new Model();
  private final List<FileInfo> files = new ArrayList<>();
  private final Random random = new Random(1);

  @Test
  void aReadInPartsHoldsNeitherAChunkNorItsPage() {
    addFile(0, 300);
    addFile(0, 300);
    ExportGuard export = new ExportGuard();
    SeriesSnapshot view = view(fixtures.start(SETTINGS), files);
    try (SeriesCursor cursor = view.open(Selection.of(), export)) {
      while (cursor.next()) {
        while (cursor.nextPart()) {}
      }
    }
    assertThat(export.heaviest()).isBetween(15_000, 75_000);
    assertThat(fixtures.metrics.sum("skerry_file_cache_bytes") - fixtures.diskBytes())
        .isLessThan(2.0 * (1 << 20));
    assertThat(Model.read(view, Selection.of(), 15_000).equals(Model.read(view, Selection.of())))
        .isTrue();
    model.check(view, Selection.of());
    model.check(view, new Selection(List.of(), 100, 400, Selection.Need.ALL_POINTS));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMergeKeepsToItsHeapAndToTheLastWrites(boolean overlapping) throws IOException {
    for (int file = 0; file < 4; file++) {
      addFile(overlapping ? 0 : 1000 * file, random.nextInt(200, 400));
    }
    FileStore store = fixtures.start(SETTINGS);
    List<FileInfo> merged = Fixtures.merge(store, new Compaction(files, 50, Coding.DENSE), "m");
    assertThat(merged).allMatch(file -> file.bytes() < SETTINGS.mergeHeapBytes() / 2);
    model.dropBefore(50);
    model.check(view(store, merged), Selection.of());
  }

  @Test
  void aDamagedLocalCopyIsFetchedAgain() throws IOException {
    addFile(0, 256);
    FileInfo file = files.getFirst();
    FileStore store = fixtures.start(SETTINGS);
    // The merge fills the disk cache. The first read then checks the page, and the second parts.
    Fixtures.merge(store, new Compaction(List.of(file), 0, Coding.QUICK), "m");
    for (int read = 0; read < 2; read++) {
      fixtures.diskFiles.values().stream()
          .filter(bytes -> bytes.length > 0)
          .forEach(bytes -> bytes[bytes.length / 2] ^= 1);
      model.check(view(store, files), Selection.of());
    }
  }

  @Test
  void aDamagedFileFailsTheReadByName() {
    addFile(0, 256);
    byte[] content = fixtures.objects.get("old0").orElseThrow().clone();
    content[content.length / 2] ^= 1;
    fixtures.objects.put("old0", Slice.of(content));
    assertThatThrownBy(() -> Model.read(view(fixtures.start(SETTINGS), files), Selection.of()))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("file old0 is damaged");
  }

  /** The counts share a page with the notes, which are strings, some repeated, and integers. */
  private void addFile(long firstNanos, int points) {
    FileWriter writer = new FileWriter(new PackedKeys(new byte[0], new int[2]));
    for (String metric : List.of("count", "note")) {
      Column column = new Column();
      long nanos = firstNanos;
      for (int index = 0; index < points; index++) {
        nanos += random.nextInt(1, 4);
        long number = random.nextInt(1000);
        Object value = number;
        column.extend(1);
        column.times()[index] = nanos;
        column.tags()[index] = Values.INTEGER;
        if (metric.equals("note") && random.nextInt(4) > 0) {
          String note = (number + " ").repeat((int) number * (number % 50 == 0 ? 60 : 8));
          value = note;
          number = Column.textSpan(column.text().size(), note.length());
          column.text().write(Slice.of(note.getBytes(UTF_8)));
          column.tags()[index] = Values.STRING;
        }
        column.numbers()[index] = number;
        model.put(Labels.of(Labels.METRIC_NAME, metric), nanos, value);
      }
      ColumnWriter chunks = new ColumnWriter();
      for (int from = 0; from < points; from += Column.CHUNK_POINTS) {
        int count = Math.min(Column.CHUNK_POINTS, points - from);
        int run = writer.addTimes(column.times(), from, count);
        writer.addChunk(chunks, 0, run, column, from, count);
      }
      writer.endColumn(Slice.of(metric.getBytes(UTF_8)), chunks);
    }
    FileImage image = writer.finish();
    files.add(FileInfo.of("old" + files.size(), image, 0, true));
    fixtures.objects.put(files.getLast().name(), image.content());
  }

  private static SeriesSnapshot view(FileStore store, List<FileInfo> listed) {
    return store.view(listed, List.of(), Long.MIN_VALUE, () -> {});
  }
}
