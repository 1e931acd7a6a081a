package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.Compaction.Coding;
import io.skerry.lsm.FileInfo.Span;
import io.skerry.lsm.migration.OldFileInfo;
import io.skerry.rows.Keys;
import io.skerry.rows.Rows;
import io.skerry.series.Bucket;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Files of each version, as the code of that version wrote {@link SavedPoints}: a flush for 2, and
 * a dense merge for 3 and 4. If this fails, teach the code to read them, and leave the files alone.
 */
final class SavedFilesTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void readsAndMergesWithEveryPoint(int version) throws IOException {
    Model model = new Model();
    SavedPoints.batch(model);
    if (version == 4) {
      SavedPoints.longStrings(model);
    }
    byte[] content = saved(version);
    int indexOffset = Bytes.getInt(content, 0);
    assertThat(content[indexOffset + 1 + "skerry-series-file".length()]).isEqualTo((byte) version);
    Fixtures fixtures = new Fixtures();
    fixtures.objects.put("saved", Slice.of(content));
    FileStore store = fixtures.start(LsmSettings.defaults());

    List<FileInfo> files = List.of(listed(content, version == 4 ? 6900 : 6600));
    model.check(store.view(files, List.of(), 0, () -> {}), Selection.of());
    List<FileInfo> merged = Fixtures.merge(store, new Compaction(files, 0, Coding.DENSE), "merged");
    model.check(store.view(merged, List.of(), 0, () -> {}), Selection.of());
  }

  /**
   * A cluster of 0.7.0 wrote this file, and could not read it. It has hourly rollups of ten series
   * with 119 ones each, and of one point under the longest key.
   */
  @Test
  void theLastReleasesRollupsOfTheLongestKeysOpenWhole() throws IOException {
    byte[] content = unzipped("src/test/resources/longest-rollup-keys-0.7.0.data");
    Fixtures fixtures = new Fixtures();
    fixtures.objects.put("saved", Slice.of(content));
    FileStore store = fixtures.start(LsmSettings.defaults());
    Map<Map<String, String>, Double> sums = new HashMap<>();
    IntStream.range(0, 10).forEach(site -> sums.put(Map.of("site", "s" + site), 119.0));
    Map<String, String> longest = Map.of("site", "s5", "x", "v".repeat(16_371));
    assertThat(Keys.encode(longest).length()).isEqualTo(Rows.MAX_KEY_BYTES);
    sums.put(longest, 1.0);

    List<FileInfo> files = List.of(listed(content, 141));
    assertThat(sumsOf(store, files)).isEqualTo(sums);
    List<FileInfo> merged = Fixtures.merge(store, new Compaction(files, 0, Coding.DENSE), "merged");
    assertThat(sumsOf(store, merged)).isEqualTo(sums);
  }

  private static Map<Map<String, String>, Double> sumsOf(FileStore store, List<FileInfo> files) {
    Map<Map<String, String>, Double> sums = new HashMap<>();
    try (var view = store.view(files, List.of(), 0, () -> {});
        var cursor = view.open(Selection.of().withUse(Selection.Use.SUMS), ScanGuard.NONE)) {
      while (cursor.next()) {
        SeriesKey key = cursor.key();
        sums.put(
            Keys.decode(new Slice(key.bytes(), key.offset(), key.length())),
            cursor.buckets().stream().mapToDouble(Bucket::sum).sum()
                + IntStream.range(0, cursor.pointCount())
                    .mapToDouble(cursor.points()::number)
                    .sum());
      }
    }
    return sums;
  }

  static FileInfo listed(byte[] content, long points) {
    return new OldFileInfo(
            "saved",
            content.length,
            content.length - Bytes.getInt(content, 0),
            Bytes.getInt(content, content.length - Integer.BYTES),
            points,
            0,
            0,
            List.of(new Span(0, Long.MAX_VALUE)))
        .upgrade();
  }

  /** A file of version 4 has over 256 KiB of text, so it is kept compressed. */
  private static byte[] saved(int version) throws IOException {
    String name = "src/test/resources/version-" + version + ".data";
    return version < 4 ? Files.readAllBytes(Path.of(name)) : unzipped(name);
  }

  private static byte[] unzipped(String name) throws IOException {
    try (InputStream in = new GZIPInputStream(Files.newInputStream(Path.of(name + ".gz")))) {
      return in.readAllBytes();
    }
  }
}
