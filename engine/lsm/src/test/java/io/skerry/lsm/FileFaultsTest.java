package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.Compaction.Coding;
import io.skerry.rows.BatchBuilder;
import io.skerry.series.LabelSink;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bad file fails the read, a bad cache costs only time, and the caches keep their bounds. */
final class FileFaultsTest {
  private static final LsmSettings UNCACHED =
      LsmSettings.defaults().withMemoryCacheBytes(0).withDiskCacheBytes(0);
  private static final LsmSettings DISK_ONLY = LsmSettings.defaults().withMemoryCacheBytes(0);

  private final Fixtures fixtures = new Fixtures();
  private final Random random = new Random(1);

  @Test
  void anyFlippedByteFailsReadsAndCompactionAndNamesTheFile() throws IOException {
    FileStore store = fixtures.start(UNCACHED);
    List<FileInfo> files = List.of(write(store, "r/1", 3, 10));
    byte[] content = fixtures.objects.get("r/1").orElseThrow();
    // Readers take the index's place from the manifest, and skip the leading copy of it.
    for (int offset = Integer.BYTES; offset < content.length; offset++) {
      content[offset] ^= 0x10;
      fixtures.objects.put("r/1", Slice.of(content));
      assertThatThrownBy(() -> readAll(store, files))
          .isInstanceOf(MalformedException.class)
          .hasMessageContaining("r/1 is damaged");
      assertThatThrownBy(
              () ->
                  Fixtures.merge(store, new Compaction(files, Long.MIN_VALUE, Coding.QUICK), "r/2"))
          .isInstanceOf(MalformedException.class);
      content[offset] ^= 0x10;
    }
    fixtures.objects.put("r/1", Slice.of(content));
    assertThat(readAll(store, files)).hasSize(3);
    assertThat(fixtures.objects.list("r/")).containsExactly("r/1");
  }

  @Test
  void aMissingShortOrSwappedFileFailsTheRead() throws IOException {
    FileStore store = fixtures.start(UNCACHED);
    List<FileInfo> files = List.of(store.flush(onePoint(6), "a"));
    store.flush(onePoint(7), "b");
    byte[] other = fixtures.objects.get("b").orElseThrow();
    assertThat(other).hasSameSizeAs(fixtures.objects.get("a").orElseThrow());
    fixtures.objects.put("a", Slice.of(other));
    assertThatThrownBy(() -> readAll(store, files))
        .hasMessageContaining("not the file that the manifest describes");
    fixtures.objects.put("a", new Slice(other, 0, other.length - 1));
    assertThatThrownBy(() -> readAll(store, files)).isInstanceOf(UncheckedIOException.class);
    fixtures.objects.delete("a");
    assertThatThrownBy(() -> readAll(store, files)).hasMessageContaining("cannot read file a");
    assertThatThrownBy(() -> Fixtures.merge(store, new Compaction(files, 0, Coding.QUICK), "c"))
        .isInstanceOf(IOException.class);
  }

  @Test
  void aScanWhoseFileIsDeletedUnderItFailsRatherThanEndsEarly() throws IOException {
    FileStore store = fixtures.start(LsmSettings.defaults());
    List<FileInfo> files = List.of(write(store, "a", 100, 300));
    SeriesCursor cursor =
        store.view(files, List.of(), Long.MIN_VALUE, () -> {}).open(Selection.of(), ScanGuard.NONE);
    assertThat(cursor.next()).isTrue();
    fixtures.objects.delete("a");
    store.forget("a");
    assertThatThrownBy(
            () -> {
              while (cursor.next()) {
                assertThat(cursor.points().size()).isEqualTo(300);
              }
            })
        .isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void aDamagedWipedOrFullCacheDiskChangesNoAnswer() throws IOException {
    FileStore store = fixtures.start(DISK_ONLY);
    List<FileInfo> files = List.of(write(store, "a", 100, 100));
    var expected = readAll(store, files);
    assertThat(fetches()).isZero();
    fixtures.diskFiles.values().forEach(bytes -> bytes[bytes.length / 2]++);
    assertThat(readAll(store, files)).isEqualTo(expected);
    assertThat(fetches()).isPositive();
    fixtures.diskFiles.clear();
    fixtures.diskFull = true;
    assertThat(readAll(store, files)).isEqualTo(expected);
    assertThat(fixtures.diskFiles).isEmpty();
  }

  @Test
  void cachesStayWithinTheirBoundsAndEmptyWhenFilesAreForgotten() throws IOException {
    fixtures.diskFiles.put("cache-left-over", new byte[1 << 20]);
    fixtures.diskFiles.put("lock", new byte[0]);
    FileStore store =
        fixtures.start(
            LsmSettings.defaults().withMemoryCacheBytes(100_000).withDiskCacheBytes(200_000));
    List<FileInfo> files = new ArrayList<>();
    for (int number = 0; number < 30; number++) {
      files.add(write(store, "f" + number, 20, 200));
      assertThat(readAll(store, files)).hasSize(20);
      assertThat(fixtures.diskBytes()).isLessThanOrEqualTo(200_000);
      assertThat(fixtures.metrics.sum("skerry_file_cache_bytes") - fixtures.diskBytes())
          .isLessThanOrEqualTo(100_000);
    }
    files.forEach(file -> store.forget(file.name()));
    assertThat(fixtures.diskFiles).containsOnlyKeys("lock");
  }

  @Test
  void theSecondSweepDropsWhatNoRegionLists() throws IOException {
    FileStore first = fixtures.start(DISK_ONLY);
    List<FileInfo> kept = List.of(write(first, "kept", 1, 1));
    write(first, "moved-away", 1, 1);
    FileStore restarted = fixtures.start(DISK_ONLY);
    restarted.sweepCache(Set.of());
    assertThat(fixtures.diskFiles).hasSize(2);
    restarted.sweepCache(Set.of("kept"));
    assertThat(fixtures.diskFiles).hasSize(1);
    assertThat(readAll(restarted, kept)).hasSize(1);
    assertThat(fetches()).isZero();
  }

  @Test
  void theDiskCacheOutlivesTheProcess() throws IOException {
    List<FileInfo> files =
        List.of(
            write(fixtures.start(UNCACHED), "regions/1/a.data", 300, 1000),
            write(fixtures.start(UNCACHED), "b", 1, 1));

    var expected = readAll(fixtures.start(DISK_ONLY), files);
    int fetched = fetches();
    assertThat(fetched).as("a scan of everything soon fetches whole segments").isBetween(1, 12);
    assertThat(readAll(fixtures.start(DISK_ONLY), files)).isEqualTo(expected);
    assertThat(fetches()).isEqualTo(fetched);

    fixtures.diskFiles.replaceAll((_, bytes) -> Arrays.copyOf(bytes, bytes.length / 2));
    assertThat(readAll(fixtures.start(DISK_ONLY), files)).isEqualTo(expected);
  }

  @Test
  void aColdReadOfOneSeriesFetchesAFewPagesAndAllInItsPrefetch() throws IOException {
    List<FileInfo> files = List.of(write(fixtures.start(UNCACHED), "a", 800, 1000));
    assertThat(files.getFirst().bytes()).isGreaterThan(6 << 20);
    var view = fixtures.start(LsmSettings.defaults()).view(files, List.of(), 0, () -> {});
    Selection selection = Selection.of(Matcher.equal("device", "d300"));
    assertThat(roundsToPrefetch(view, selection)).isEqualTo(2);
    int fetched = fetches();
    assertThat(Model.read(view, selection)).hasSize(1);
    assertThat(fetches()).isEqualTo(fetched).isEqualTo(2);
    assertThat(fixtures.metrics.sum("skerry_file_fetched_bytes_total")).isLessThan(150 << 10);
  }

  @Test
  void aColdReadOfOneMetricFetchesTheFilesEndAndThatMetric() throws IOException {
    BatchBuilder batch = new BatchBuilder();
    for (int point = 0; point < 300_000; point++) {
      batch.point("m" + point % 3, Map.of("device", "d" + point % 100), point, random.nextLong());
    }
    FileInfo file = fixtures.start(UNCACHED).flush(Fixtures.buffer(batch.build()), "a");
    var view = fixtures.start(LsmSettings.defaults()).view(List.of(file), List.of(), 0, () -> {});
    Selection selection = Selection.of(Matcher.metric("m1"));

    assertThat(roundsToPrefetch(view, selection)).isEqualTo(2);
    assertThat(Model.read(view, selection)).hasSize(100);
    assertThat(fetches()).isEqualTo(2);
    assertThat(fixtures.metrics.sum("skerry_file_fetched_bytes_total"))
        .isLessThan(0.4 * file.bytes());
  }

  @Test
  void aLongScanLeavesMostOfItsPagesOutOfTheMemoryCacheAndStillChecksThem() throws IOException {
    FileStore store = fixtures.start(LsmSettings.defaults());
    List<FileInfo> files = List.of(write(store, "a", 100, 1000));
    var expected = readAll(store, files);
    assertThat(fixtures.metrics.sum("skerry_file_cache_bytes") - fixtures.diskBytes())
        .isLessThan(files.getFirst().bytes() / 5.0);

    fixtures.diskFiles.values().forEach(bytes -> bytes[bytes.length / 2]++);
    assertThat(readAll(store, files)).isEqualTo(expected);
    assertThat(fetches()).isPositive();
    assertThat(readAll(fixtures.start(UNCACHED), files)).isEqualTo(expected);
  }

  @Test
  void aSettledFilesPagesComeFromTheDiskInLongRunsAndAreStillChecked() throws IOException {
    FileStore store = fixtures.start(LsmSettings.defaults());
    FileInfo recent = write(store, "a", 100, 1000);
    var settled = List.of(recent.placed(0, 0, Optional.of(new FileInfo.Span(0, 1000))));
    var expected = readAll(fixtures.start(LsmSettings.defaults()), List.of(recent));
    int opensIfRecent = fixtures.diskOpens.getAndSet(0);

    assertThat(readAll(store, settled)).isEqualTo(expected);
    assertThat(fixtures.diskOpens.get()).isLessThan(opensIfRecent / 2);

    fixtures.diskFiles.values().forEach(bytes -> bytes[bytes.length / 2]++);
    assertThat(readAll(store, settled)).isEqualTo(expected);
    assertThat(fetches()).isPositive();
  }

  @Test
  void aColdListOfLabelsFetchesNoChunks() throws IOException {
    List<FileInfo> files = List.of(write(fixtures.start(UNCACHED), "a", 400, 1000));
    var view = fixtures.start(LsmSettings.defaults()).view(files, List.of(), 0, () -> {});
    Selection all = Selection.of().withNeed(Selection.Need.LABELS);
    assertThat(roundsToPrefetch(view, all)).isOne();
    Set<String> devices = new HashSet<>();
    view.labelValues("device", all, ScanGuard.NONE, LabelSink.of(devices::add));
    assertThat(devices).hasSize(400);
    assertThat(fixtures.metrics.sum("skerry_file_fetched_bytes_total"))
        .isLessThan(files.getFirst().bytes() / 50.0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aYoungFileComesInOneRequestForAllItsReaders(boolean readAhead) throws IOException {
    fixtures.wallMillis = 0;
    List<FileInfo> files = List.of(write(fixtures.start(UNCACHED), "a", 200, 1000));
    var view = fixtures.start(LsmSettings.defaults()).view(files, List.of(), 0, () -> {});

    for (int device = 0; device < 200; device += 10) {
      Selection selection = Selection.of(Matcher.equal("device", "d" + device));
      if (readAhead) {
        assertThat(roundsToPrefetch(view, selection)).isEqualTo(device == 0 ? 1 : 0);
      }
      assertThat(Model.read(view, selection)).hasSize(1);
    }

    assertThat(fetches()).isOne();
  }

  @Test
  void aLargeYoungFileComesInPieces() throws IOException {
    fixtures.wallMillis = 0;
    List<FileInfo> files = List.of(write(fixtures.start(UNCACHED), "a", 700, 1000));
    var view = fixtures.start(LsmSettings.defaults()).view(files, List.of(), 0, () -> {});

    assertThat(Model.read(view, Selection.of(Matcher.equal("device", "d7")))).hasSize(1);

    assertThat(fetches()).isEqualTo(2);
    assertThat(fixtures.diskBytes()).isEqualTo(files.getFirst().bytes());
  }

  @Test
  void aFileThatTheDiskCannotKeepIsNotFetchedWholeForEachPage() throws IOException {
    fixtures.wallMillis = 0;
    List<FileInfo> files = List.of(write(fixtures.start(UNCACHED), "a", 200, 1000));
    var view = fixtures.start(LsmSettings.defaults()).view(files, List.of(), 0, () -> {});
    fixtures.diskFull = true;

    assertThat(Model.read(view, Selection.of(Matcher.equal("device", "d7")))).hasSize(1);

    assertThat(fixtures.metrics.sum("skerry_file_fetched_bytes_total"))
        .isLessThan(1.5 * files.getFirst().bytes());
  }

  @Test
  void youngFilesThatOutgrowTheCacheAreNotFetchedWholeAgainAndAgain() throws IOException {
    fixtures.wallMillis = 0;
    FileStore writer = fixtures.start(UNCACHED);
    List<FileInfo> files = new ArrayList<>();
    for (int file = 0; file < 20; file++) {
      files.add(write(writer, "f" + file, 200, 200).withSerial(file));
    }
    long bytes = files.getFirst().bytes();
    var view =
        fixtures
            .start(DISK_ONLY.withDiskCacheBytes(17 * bytes))
            .view(files, List.of(), 0, () -> {});
    double fetchedBefore = 0;
    for (int refresh = 0; refresh < 5; refresh++) {
      fetchedBefore = fixtures.metrics.sum("skerry_file_fetched_bytes_total");
      assertThat(Model.read(view, Selection.of(Matcher.equal("device", "d7")))).hasSize(1);
    }

    assertThat(fixtures.metrics.sum("skerry_file_fetched_bytes_total")).isEqualTo(fetchedBefore);
  }

  @Test
  void aMergeFetchesEachSmallFileOnce() throws IOException {
    FileStore writer = fixtures.start(UNCACHED);
    List<FileInfo> files = List.of(write(writer, "a", 100, 100), write(writer, "b", 100, 100));
    Compaction plan = new Compaction(files, Long.MIN_VALUE, Compaction.Coding.QUICK);
    assertThat(Fixtures.merge(fixtures.start(DISK_ONLY), plan, "merged")).hasSize(1);
    assertThat(fetches()).isEqualTo(files.size());
  }

  private static int roundsToPrefetch(SeriesSnapshot view, Selection selection) {
    int rounds = 0;
    for (var jobs = view.prefetches(List.of(selection)); !jobs.isEmpty(); rounds++) {
      jobs = jobs.stream().flatMap(job -> job.run(ScanGuard.NONE).stream()).toList();
    }
    return rounds;
  }

  private int fetches() {
    return (int) fixtures.metrics.sum("skerry_file_fetches_total");
  }

  private static BufferSnapshot onePoint(long value) {
    return Fixtures.buffer(new BatchBuilder().point("m", Map.of(), 1, value).build());
  }

  private FileInfo write(FileStore store, String name, int devices, int points) throws IOException {
    BatchBuilder batch = new BatchBuilder();
    for (int device = 0; device < devices; device++) {
      for (int time = 0; time < points; time++) {
        batch.point("m", Map.of("device", "d" + device), time, random.nextLong());
      }
    }
    return store.flush(Fixtures.buffer(batch.build()), name);
  }

  private static Map<Labels, NavigableMap<Long, Object>> readAll(
      FileStore store, List<FileInfo> files) {
    return Model.read(store.view(files, List.of(), Long.MIN_VALUE, () -> {}), Selection.of());
  }
}
