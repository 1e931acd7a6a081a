package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import io.skerry.lsm.file.StoredIndex;
import io.skerry.lsm.file.StoredIndex.Section;
import io.skerry.rows.BatchBuilder;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.SeriesSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However many and long a file's metric names are, it can be opened, and each is found. */
final class LongNamesTest {
  private final Fixtures fixtures = new Fixtures();
  private final Model model = new Model();
  private final List<String> names = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 62, 63, 64, 65, 900})
  void namesWithACommonStartAreFound(int commonBytes) throws IOException {
    Random random = new Random(commonBytes);
    String common = "c".repeat(commonBytes);
    for (int name = 0; name < 5000; name++) {
      names.add(common + Integer.toString(random.nextInt(1, 9000), 3));
      names.add(names.getLast() + "x".repeat(random.nextInt(100)));
    }
    names.add(common + "0");
    FileInfo file = flush();
    assertThat(file.indexBytes()).isLessThan((int) file.bytes() / 16);
    for (FileInfo each : List.of(file, withWholeNames(file))) {
      SeriesSnapshot view = view(each);
      model.check(view, Selection.of());
      for (int query = 0; query < 30; query++) {
        String some = String.join("|", anyName(random), anyName(random) + "0", anyName(random));
        model.check(view, Selection.of(new Matcher(Matcher.Type.REGEX, "__name__", some)));
      }
    }
  }

  @Test
  void anIndexOfLongNamesIsOpenedInLittleMoreThanItsSize() throws IOException {
    for (int name = 0; name < 45_000; name++) {
      names.add(name + "x".repeat(990));
    }
    FileInfo file = flush();
    assertThat(file.indexBytes()).isLessThan(256 << 10);
    FileInfo old = withWholeNames(file);
    assertThat(old.indexBytes()).isGreaterThan(4 << 20);
    for (String name : List.of(names.get(7), names.getLast())) {
      Selection one = Selection.of(Matcher.metric(name));
      assertThat(Model.read(view(old), one, LimitedGuard.promQl(32 << 20)))
          .isEqualTo(model.expected(one));
    }

    byte[] damaged = fixtures.objects.get(old.name()).orElseThrow().clone();
    damaged[damaged.length - 1000] ^= 1;
    fixtures.objects.put(old.name(), Slice.of(damaged));
    fixtures.diskFiles.clear();
    assertThatThrownBy(() -> Model.read(view(old), Selection.of()))
        .hasMessageContaining("file old is damaged");
  }

  private String anyName(Random random) {
    return names.get(random.nextInt(names.size()));
  }

  private FileInfo flush() throws IOException {
    BatchBuilder batch = new BatchBuilder();
    for (int at = 0; at < names.size(); at++) {
      batch.point(names.get(at), Map.of(), 1, (long) at);
      model.put(Labels.of(Labels.METRIC_NAME, names.get(at)), 1, (long) at);
    }
    return fixtures.start(LsmSettings.defaults()).flush(Fixtures.buffer(batch.build()), "new");
  }

  /** A copy whose index has each section's whole first name, as 0.5.0 wrote it. */
  private FileInfo withWholeNames(FileInfo file) throws IOException {
    Slice content = Slice.of(fixtures.objects.get(file.name()).orElseThrow());
    int indexOffset = content.length() - file.indexBytes();
    StoredIndex index = StoredIndex.decode(content.slice(indexOffset, file.indexBytes()));
    List<Section> sections = new ArrayList<>();
    for (Section section : index.sections()) {
      ByteReader in = new ByteReader(content.slice(section.offset(), section.length()));
      in.readVarInt();
      sections.add(new Section(in.readSized(), section.offset(), section.length()));
    }
    assertThat(sections).hasSizeGreaterThan(3);
    ByteWriter out = new ByteWriter();
    out.write(content.slice(0, indexOffset));
    out.write(
        StoredFormat.of("skerry-series-file", 5, StoredIndex.class)
            .encode(
                new StoredIndex(
                    index.pageLengths(),
                    index.pageChecksums(),
                    index.metrics(),
                    index.runs(),
                    index.keys(),
                    sections)));
    fixtures.objects.put("old", out.slice());
    return new FileInfo(
        "old",
        out.size(),
        out.size() - indexOffset,
        Bytes.getInt(out.array(), out.size() - Integer.BYTES),
        file.points(),
        file.series(),
        file.part(),
        file.provisional(),
        file.medianNanos(),
        file.spans());
  }

  private SeriesSnapshot view(FileInfo file) {
    return fixtures.start(LsmSettings.defaults()).view(List.of(file), List.of(), 0, () -> {});
  }
}
