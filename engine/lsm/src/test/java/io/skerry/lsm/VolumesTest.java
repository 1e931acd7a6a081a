package io.skerry.lsm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.BatchBuilder;
import io.skerry.series.Matcher;
import io.skerry.series.RequiredLabels;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.SeriesSnapshot;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What volumes spare a read. {@link RegionModelTest} shows that they change no answer. */
final class VolumesTest {
  private static final int FILES = 6;
  private static final int POINTS = 600;
  private static final long STEP = Duration.ofMinutes(15).toNanos();
  private static final long FILE_NANOS = POINTS * STEP;

  private final Fixtures fixtures = new Fixtures();
  private final List<FileInfo> files = new ArrayList<>();
  private FileStore store = fixtures.start(LsmSettings.defaults());
  private List<Volume> volumes = List.of();
  private int nextName;

  /** Meter N is installed at a third of file N - 1, and the clocks of all are a little off. */
  @BeforeEach
  void write() throws IOException {
    Random random = new Random(1);
    for (int file = 0; file < FILES; file++) {
      BatchBuilder batch = new BatchBuilder();
      for (int meter = 0; meter <= file + 1; meter++) {
        for (int point = meter > file ? POINTS / 3 : 0; point < POINTS; point++) {
          long nanos = file * FILE_NANOS + point * STEP + random.nextInt(1_000_000_000);
          batch.point(meter == 3 ? "gas" : "kwh", Map.of("meter", "meter" + meter), nanos, 1L);
        }
      }
      files.add(store.flush(Fixtures.buffer(batch.build()), "f" + file).withSerial(file));
      index();
    }
  }

  @Test
  void theNewestFilesWaitForTheirMerge() throws IOException {
    assertThat(store.indexing(files, List.of(), Ownership.WHOLE).sparingNewest(2).run("some"))
        .flatExtracting(Volume::files)
        .containsExactly("f0", "f1", "f2", "f3");
  }

  @Test
  void aColdReadOfAnotherRegionsSeriesMakesOneRequest() {
    Selection other = Selection.of(Matcher.equal("meter", "other"));
    SeriesSnapshot view = coldView(Erasures.NONE);
    prefetch(view.prefetches(List.of(other)));
    assertThat(Model.read(view, other)).isEmpty();
    assertThat(fetches()).isEqualTo(1);
    assertThat(
            store.mayHold(
                files.getFirst(), new Volumes(volumes), RequiredLabels.of(other.matchers())))
        .isFalse();
  }

  @Test
  void cachedFilesAreReadWithoutFetchingTheirVolume() {
    restartCold();
    Selection meter = Selection.of(Matcher.equal("meter", "meter5"));
    Model.read(view(Volumes.NONE, Erasures.NONE), Selection.of());
    var expected = Model.read(view(Volumes.NONE, Erasures.NONE), meter);
    int fetched = fetches();
    SeriesSnapshot view = view(new Volumes(volumes), Erasures.NONE);
    prefetch(view.prefetches(List.of(meter, within(Long.MIN_VALUE, Long.MAX_VALUE))));
    assertThat(Model.read(view, meter)).isNotEmpty().isEqualTo(expected);
    assertThat(Model.read(view, meter.withNeed(Selection.Need.LABELS))).hasSize(1);
    assertThat(fetches()).isEqualTo(fetched);
  }

  @Test
  void aReadOpensOnlyTheFilesThatHoldItsSeriesAndPrefetchesThem() {
    files.subList(0, 4).forEach(file -> fixtures.objects.delete(file.name()));
    Selection meter = Selection.of(Matcher.equal("meter", "meter5"));
    SeriesSnapshot view = coldView(Erasures.NONE);
    prefetch(view.prefetches(List.of(meter)));
    int fetched = fetches();
    assertThat(Model.read(view, meter).values())
        .extracting(Map::size)
        .containsExactly(POINTS * 5 / 3);
    assertThat(fetches()).isEqualTo(fetched);
  }

  @Test
  void lookUpsOpenNoFileEvenAtARangesEndsOrUnderADelete() {
    var meter1 = Selector.of(List.of(Matcher.equal("meter", "meter1")));
    var deletion = new Deletion(List.of(meter1), Long.MIN_VALUE, Long.MAX_VALUE);
    var erasures = new Erasures(Cutoffs.NONE, Tombstones.NONE.with(1, deletion, FILES));
    List<Selection> selections =
        List.of(
            Selection.of(),
            Selection.of(Matcher.metric("kwh")),
            within(FILE_NANOS / 2, FILE_NANOS * 13 / 4),
            within(FILE_NANOS * 5 / 2, FILE_NANOS * 5 / 2 + 4 * STEP));
    var expected =
        selections.stream().map(each -> Model.lookUps(view(Volumes.NONE, erasures), each)).toList();
    files.forEach(file -> fixtures.objects.delete(file.name()));
    SeriesSnapshot view = coldView(erasures);
    assertThat(selections.stream().map(each -> Model.lookUps(view, each))).isEqualTo(expected);
    assertThat(expected.getFirst()).contains("meter=meter6").doesNotContain("meter=meter1");
  }

  @Test
  void rangesNearAChunksOrASeriesEndsListWhatTheFilesWould() {
    Random random = new Random(2);
    for (int round = 0; round < 2000; round++) {
      long point = List.of(0, POINTS / 3, 256, POINTS - 1).get(random.nextInt(4));
      long from =
          random.nextInt(FILES) * FILE_NANOS + point * STEP + random.nextLong(-2 * STEP, STEP);
      Selection range = within(from, from + (random.nextLong(3 * STEP) >> random.nextInt(4)));
      assertThat(Model.lookUps(view(new Volumes(volumes), Erasures.NONE), range))
          .isEqualTo(Model.lookUps(view(Volumes.NONE, Erasures.NONE), range));
    }
  }

  @Test
  void aVolumeLosesAFilesLabelsWithoutReadingTheOtherFiles() throws IOException {
    files.forEach(file -> fixtures.objects.delete(file.name()));
    files.subList(2, FILES).clear();
    restartCold();
    assertThat(volumeText()).contains("gas");
    index();
    assertThat(volumeText()).contains("kwh").doesNotContain("gas");
    assertThat(volumes.getFirst().files()).containsExactlyInAnyOrder("f0", "f1");
    assertThat(store.indexing(files, volumes, Ownership.WHOLE).isDue()).isFalse();
  }

  @Test
  void noFlippedByteOfAVolumeChangesAnAnswer() {
    Set<String> expected = Model.lookUps(coldView(Erasures.NONE), Selection.of());
    String name = volumes.getFirst().name();
    byte[] content = fixtures.objects.get(name).orElseThrow();
    for (int offset = Integer.BYTES; offset < content.length; offset += 7) {
      content[offset] ^= 0x10;
      fixtures.objects.put(name, Slice.of(content));
      assertThat(Model.lookUps(coldView(Erasures.NONE), Selection.of())).isEqualTo(expected);
      assertThat(store.indexing(files, volumes, Ownership.WHOLE).outdated()).isEqualTo(volumes);
      content[offset] ^= 0x10;
    }
  }

  @Test
  void aDamagedFileIsLeftOutAndStillFailsReads() throws IOException {
    fixtures.objects.delete("f2");
    restartCold();
    volumes = List.of();
    index();
    assertThat(volumes.getFirst().files()).hasSize(FILES - 1);
    assertThatThrownBy(() -> Model.lookUps(coldView(Erasures.NONE), Selection.of()))
        .hasMessageContaining("f2");
  }

  @Test
  void aChildOfASplitListsOnlyItsOwnSeriesAndMakesItsOwnVolume() throws IOException {
    files.forEach(file -> fixtures.objects.delete(file.name()));
    Predicate<SeriesKey> foreign = key -> key.toString().contains("meter3");
    Ownership child = file -> file.name().equals("own") ? null : foreign;
    var erasures = new Erasures(Cutoffs.NONE, new TombstoneIndex(Tombstones.NONE), child);
    Set<String> inherited = Model.lookUps(coldView(erasures), Selection.of());
    assertThat(inherited).contains("meter=meter2").doesNotContain("meter=meter3");
    volumes = store.indexing(files, volumes, child).run("own");
    assertThat(volumeText()).doesNotContain("gas");
    assertThat(Model.lookUps(coldView(erasures), Selection.of())).isEqualTo(inherited);
  }

  private static Selection within(long minNanos, long maxNanos) {
    return new Selection(List.of(), minNanos, maxNanos, Selection.Need.LABELS);
  }

  private void index() throws IOException {
    volumes = store.indexing(files, volumes, Ownership.WHOLE).run("v" + nextName++);
  }

  private String volumeText() {
    assertThat(volumes).hasSize(1);
    return new String(fixtures.objects.get(volumes.getFirst().name()).orElseThrow(), UTF_8);
  }

  private static void prefetch(List<SeriesSnapshot.Prefetch> jobs) {
    jobs.forEach(job -> prefetch(job.run(ScanGuard.NONE)));
  }

  private int fetches() {
    return (int) fixtures.metrics.sum("skerry_file_fetches_total");
  }

  private void restartCold() {
    fixtures.diskFiles.clear();
    store = fixtures.start(LsmSettings.defaults());
  }

  private SeriesSnapshot coldView(Erasures erasures) {
    restartCold();
    return view(new Volumes(volumes), erasures);
  }

  private SeriesSnapshot view(Volumes through, Erasures erasures) {
    return store.view(files, through, List.of(), Long.MIN_VALUE, Duration.ZERO, erasures, () -> {});
  }
}
