package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.Compaction.Coding;
import io.skerry.lsm.FileInfo.Span;
import io.skerry.series.Selection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Files of each version, as the code of that version wrote {@link SavedPoints}: a flush for 2, and
 * a dense merge for 3. If this fails, teach the code to read them, and leave the files alone.
 */
final class SavedFilesTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void readsAndMergesWithEveryPoint(int version) throws IOException {
    Model model = new Model();
    SavedPoints.batch(model);
    byte[] content = Files.readAllBytes(Path.of("src/test/resources/version-" + version + ".data"));
    int indexOffset = Bytes.getInt(content, 0);
    assertThat(content[indexOffset + 1 + "skerry-series-file".length()]).isEqualTo((byte) version);
    FileInfo.Version1 listed =
        new FileInfo.Version1(
            "saved",
            content.length,
            content.length - indexOffset,
            Bytes.getInt(content, content.length - Integer.BYTES),
            6600,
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
}
