package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.Compaction.Coding;
import io.skerry.lsm.FileInfo.Span;
import io.skerry.lsm.migration.OldFileInfo;
import io.skerry.series.Selection;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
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
    OldFileInfo listed =
        new OldFileInfo(
            "saved",
            content.length,
            content.length - indexOffset,
            Bytes.getInt(content, content.length - Integer.BYTES),
            version == 4 ? 6900 : 6600,
            0,
            0,
            List.of(new Span(0, Long.MAX_VALUE)));
    Fixtures fixtures = new Fixtures();
    fixtures.objects.put("saved", Slice.of(content));
    FileStore store = fixtures.start(LsmSettings.defaults());

    List<FileInfo> files = List.of(listed.upgrade());
    model.check(store.view(files, List.of(), 0, () -> {}), Selection.of());
    List<FileInfo> merged = Fixtures.merge(store, new Compaction(files, 0, Coding.DENSE), "merged");
    model.check(store.view(merged, List.of(), 0, () -> {}), Selection.of());
  }

  /** A file of version 4 has over 256 KiB of text, so it is kept compressed. */
  private static byte[] saved(int version) throws IOException {
    String name = "src/test/resources/version-" + version + ".data";
    if (version < 4) {
      return Files.readAllBytes(Path.of(name));
    }
    try (InputStream in = new GZIPInputStream(Files.newInputStream(Path.of(name + ".gz")))) {
      return in.readAllBytes();
    }
  }
}
