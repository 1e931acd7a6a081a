package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.lsm.Compaction.Coding;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import io.skerry.series.Labels;
import io.skerry.series.Selection;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CompactionTest {
  private static final LsmSettings SETTINGS = LsmSettings.defaults();
  private static final long DAY = SETTINGS.day().toNanos();

  private static final LsmSettings SMALL_HEAP = SETTINGS.withMergeHeapBytes(400_000);

  private FileStore store = new Fixtures().start(SETTINGS);
  private int nextName;

  @Test
  void aCorrectionOfOneFieldWinsThroughEveryMergeThatIsAllowed() throws IOException {
    var key = Keys.encode(Map.of());
    List<FileInfo> files =
        List.of(
            flush(new BatchBuilder().row(Schema.of("a", "b"), key, 5, 1, 2)),
            flush(new BatchBuilder().row(Schema.of("b"), key, 5, "corrected")),
            flush(new BatchBuilder().row(Schema.of("b", "a"), key, 6, 4, 3)));
    Model model = new Model();
    model.put(named("a"), 5, 1L);
    model.put(named("a"), 6, 3L);
    model.put(named("b"), 5, "corrected");
    model.put(named("b"), 6, 4L);
    for (int first = 0; first < 3; first++) {
      for (int end = first + 1; end <= 3; end++) {
        List<FileInfo> merged =
            compact(files, new Compaction(files.subList(first, end), 0, Coding.QUICK));
        model.check(store.view(merged, List.of(), 0, () -> {}), Selection.of());
      }
    }
    Compaction acrossTheCorrection =
        new Compaction(List.of(files.get(0), files.get(2)), 0, Coding.QUICK);
    assertThatThrownBy(() -> compact(files, acrossTheCorrection))
        .hasMessageContaining("neighbours");
  }

  @Test
  void aMergesFilesEachTakeAboutASecondToUpload() throws IOException {
    assertThat(mergeSixMegabytes(2_000)).hasSizeBetween(12, 30).allMatch(f -> f.bytes() < 600_000);
    assertThat(mergeSixMegabytes(20)).hasSize(1);
  }

  private List<FileInfo> mergeSixMegabytes(long uploadNanosPerByte) throws IOException {
    Fixtures fixtures = new Fixtures();
    fixtures.nanosPerByte = uploadNanosPerByte;
    store = fixtures.start(SETTINGS);
    Random random = new Random(1);
    List<FileInfo> files = new ArrayList<>();
    for (int file = 0; file < 8; file++) {
      BatchBuilder batch = new BatchBuilder();
      for (int point = 0; point < 100_000; point++) {
        batch.point(
            "m", Map.of("d", "d" + point % 2_000), file * 100_000L + point, random.nextLong());
      }
      files.add(flush(batch));
    }
    List<FileInfo> merged = compact(files, new Compaction(files, 0, Coding.QUICK));
    assertThat(merged.stream().mapToLong(FileInfo::points).sum()).isEqualTo(800_000);
    return merged;
  }

  @Test
  void aWrongClockNeitherWidensReadsNorKeepsExpiredPoints() throws IOException {
    BatchBuilder batch = new BatchBuilder().point("m", Map.of("clock", "wrong"), 9000 * DAY, 1);
    for (int time = 0; time < 100; time++) {
      batch.point("m", Map.of("clock", "right"), time, time);
    }
    List<FileInfo> files = List.of(flush(batch));
    assertThat(files.getFirst().overlaps(DAY, 8000 * DAY)).isFalse();
    assertThat(CompactionPlanner.plan(files, 0, SETTINGS)).isEmpty();
    assertThat(CompactionPlanner.expired(files, DAY)).isEmpty();
    List<FileInfo> after =
        compact(files, CompactionPlanner.plan(files, DAY, SETTINGS).orElseThrow());
    assertThat(after.getFirst().points()).isOne();
    assertThat(CompactionPlanner.plan(after, DAY, SETTINGS)).isEmpty();
    assertThat(CompactionPlanner.expired(after, 9000 * DAY)).isEmpty();
    assertThat(CompactionPlanner.expired(after, 9000 * DAY + 1)).isEqualTo(after);
  }

  /**
   * Sizes only, and the worst case for them: merging saves no bytes. One flush in 50 is late data.
   */
  @ParameterizedTest
  @ValueSource(longs = {1_000, 100_000, 3_000_000})
  void aMonthOfFlushesWithAWeeksRetentionLevelsOff(long typicalBytes) {
    Random random = new Random(typicalBytes);
    List<FileInfo> files = new ArrayList<>();
    long flushed = 0;
    long rewritten = 0;
    long step = DAY / 288;
    for (long now = 0; now < 30 * DAY; now += step) {
      long bytes = typicalBytes / 2 + random.nextLong(typicalBytes);
      long median = random.nextInt(50) == 0 ? now - DAY / 4 : now;
      files.add(file(bytes, median, median - step, now));
      flushed += bytes;
      long retainFrom = now - 7 * DAY;
      files.removeAll(CompactionPlanner.expired(files, retainFrom));
      Optional<Compaction> plan = CompactionPlanner.plan(files, retainFrom, SETTINGS);
      if (plan.isPresent()) {
        FileInfo merged = merged(plan.get());
        rewritten += merged.bytes();
        files = new ArrayList<>(plan.get().applyTo(files, List.of(merged)));
      }
      long kept = files.stream().mapToLong(FileInfo::bytes).sum();
      assertThat(kept).isLessThan(16 * 288 * typicalBytes);
      assertThat((long) files.size()).isLessThan(50 + 16 * kept / SETTINGS.mergeHeapBytes());
    }
    assertThat(1 + (double) rewritten / flushed).as("write amplification").isLessThan(5);
  }

  /** Each flush alone is larger than any file that a merge may write. */
  @Test
  void filesWithMoreKeysThanTheHeapHoldsAreMergedByRangesOfKeys() throws IOException {
    store = new Fixtures().start(SMALL_HEAP);
    Random random = new Random(1);
    Model model = new Model();
    List<FileInfo> files = new ArrayList<>();
    long flushedBytes = 0;
    for (int time = 0; time < 32; time++) {
      BatchBuilder batch = new BatchBuilder();
      for (int device = 0; device < 9000; device++) {
        Map<String, String> labels = Map.of("device", "d" + device, "serial", "s" + device * 7919);
        int corrected = time - (random.nextInt(10) == 0 ? random.nextInt(time + 1) : 0);
        long value = 1_000_000L * device + random.nextInt(16);
        batch.point("m", labels, corrected, value);
        Labels.Builder series = Labels.builder().set(Labels.METRIC_NAME, "m");
        labels.forEach(series::set);
        model.put(series.build(), corrected, value);
      }
      files.add(flush(batch));
      assertThat(files.getLast().bytes()).isGreaterThan(SMALL_HEAP.mergeHeapBytes() / 3);
      flushedBytes += files.getLast().bytes();
      for (var plan = CompactionPlanner.plan(files, 0, SMALL_HEAP);
          plan.isPresent();
          plan = CompactionPlanner.plan(files, 0, SMALL_HEAP)) {
        files = new ArrayList<>(compact(files, plan.get()));
      }
    }
    assertThat(files).filteredOn(file -> file.part() == 0).hasSizeLessThanOrEqualTo(4);
    assertThat(files).allMatch(file -> file.bytes() < SMALL_HEAP.mergeHeapBytes() / 3);
    assertThat(files.stream().mapToLong(FileInfo::bytes).sum()).isLessThan(flushedBytes / 4);
    model.check(store.view(files, List.of(), 0, () -> {}), Selection.of());

    List<FileInfo> again = compact(files, new Compaction(files, 0, Coding.DENSE));
    assertThat(again).hasSizeLessThan(files.size());
    model.check(store.view(again, List.of(), 0, () -> {}), Selection.of());
    model.checkLabels(store.view(again, List.of(), 0, () -> {}));
  }

  @Test
  void aSeriesLargerThanTheHeapIsCutAndItsPartsAreLeftAlone() throws IOException {
    store = new Fixtures().start(SMALL_HEAP);
    Random random = new Random(2);
    Model model = new Model();
    List<FileInfo> files = new ArrayList<>();
    for (int file = 0; file < 3; file++) {
      BatchBuilder batch = new BatchBuilder();
      for (int point = 0; point < 60_000; point++) {
        long time = random.nextInt(500_000);
        long value = random.nextLong();
        batch.point("m", Map.of(), time, value);
        model.put(named("m"), time, value);
      }
      files.add(flush(batch));
    }
    List<FileInfo> parts = compact(files, new Compaction(files, 0, Coding.DENSE));
    assertThat(parts).hasSizeGreaterThan(SETTINGS.mergeFiles());
    assertThat(parts).allMatch(file -> file.bytes() < SMALL_HEAP.mergeHeapBytes() / 3);
    model.check(store.view(parts, List.of(), 0, () -> {}), Selection.of());
    assertThat(CompactionPlanner.plan(parts, 0, SETTINGS)).isEmpty();
  }

  /** Those chunks are copied, so they keep the dense coding through a quick merge. */
  @ParameterizedTest
  @ValueSource(longs = {0, 255, 256, 1_000, 4_999, 5_000})
  void aMergeCodesOnlyTheChunksThatChange(long changedNanos) throws IOException {
    Random random = new Random(changedNanos);
    Model model = new Model();
    List<FileInfo> files = new ArrayList<>();
    for (int day = 0; day < 3; day++) {
      BatchBuilder batch = new BatchBuilder();
      for (long time = day * 5_000L; time < (day + 1) * 5_000L; time++) {
        double value = random.nextInt(100) * 0.1;
        batch.point("m", Map.of(), time, value);
        model.put(named("m"), time, value);
      }
      List<FileInfo> flushed = List.of(flush(batch));
      files.addAll(compact(flushed, new Compaction(flushed, 0, Coding.DENSE)));
    }
    long denseBytes = files.stream().mapToLong(FileInfo::bytes).sum();
    files.add(flush(new BatchBuilder().point("m", Map.of(), changedNanos, 7L)));
    model.put(named("m"), changedNanos, 7L);
    var gone =
        new Selection(
            List.of(), changedNanos + 5_000, changedNanos + 5_000, Selection.Need.ALL_POINTS);
    model.delete(gone);
    var deletion = new Deletion(List.of(Selector.of(List.of())), gone.minNanos(), gone.maxNanos());
    var erasures = new Erasures(Cutoffs.NONE, Tombstones.NONE.with(1, deletion, nextName + 1));

    List<FileInfo> merged =
        compact(files, new Compaction(files, 0, Coding.QUICK).erasing(erasures));

    model.check(store.view(merged, List.of(), 0, () -> {}), Selection.of());
    assertThat(merged).singleElement().matches(file -> file.bytes() < 2 * denseBytes);
  }

  @Test
  void regionsThatFlushTogetherDoNotMergeTogether() {
    List<FileInfo> files = new ArrayList<>();
    List<Integer> waiting =
        new ArrayList<>(IntStream.range(0, 80).map(n -> 12 * n + 5).boxed().toList());
    for (int flush = 0; flush < SETTINGS.mergeFiles(); flush++) {
      files.add(file(1000, flush, flush, flush));
      int before = waiting.size();
      waiting.removeIf(
          region -> CompactionPlanner.plan(files, 0, SETTINGS.staggeredFor(region)).isPresent());
      assertThat(before - waiting.size()).isLessThanOrEqualTo(flush < 4 ? 0 : 24);
    }
    assertThat(waiting).isEmpty();
  }

  @Test
  void onlyAMergeWhoseOutputStaysIsDense() {
    List<FileInfo> files = new ArrayList<>();
    for (int flush = 0; flush < SETTINGS.mergeFiles(); flush++) {
      files.add(file(1000, flush, flush, flush));
    }
    assertThat(CompactionPlanner.plan(files, 0, SETTINGS).orElseThrow().coding())
        .isEqualTo(Coding.QUICK);
    LsmSettings outgrown = SETTINGS.withMergeHeapBytes(40_000);
    assertThat(CompactionPlanner.plan(files, 0, outgrown).orElseThrow().coding())
        .isEqualTo(Coding.THRIFTY);
    List<FileInfo> ended = List.of(files.get(0), files.get(1), file(1000, DAY, DAY, DAY));
    assertThat(CompactionPlanner.plan(ended, 0, SETTINGS).orElseThrow().coding())
        .isEqualTo(Coding.DENSE);
  }

  @Test
  void aWindowsOnlyFileIsRecodedOnceWhenTheWindowHasEnded() {
    List<FileInfo> files = List.of(file(1_000_000, 0, 0, 0), file(1000, DAY, DAY, DAY));
    assertThat(CompactionPlanner.plan(files.subList(0, 1), 0, SETTINGS)).isEmpty();
    Compaction plan = CompactionPlanner.plan(files, 0, SETTINGS).orElseThrow();
    assertThat(plan).isEqualTo(new Compaction(files.subList(0, 1), 0, Coding.DENSE));
    assertThat(CompactionPlanner.plan(plan.applyTo(files, List.of(merged(plan))), 0, SETTINGS))
        .isEmpty();
  }

  @Test
  void noRewriteIsPlannedThatAnOlderFileWouldMakeVain() {
    FileInfo older = file(1000, 15 * DAY, 0, 30 * DAY);
    List<FileInfo> run = List.of(file(1000, DAY, 0, 30 * DAY));
    List<FileInfo> files = List.of(older, run.getFirst());
    assertThat(CompactionPlanner.plan(run, ExpiryOrder.cutoffWithin(run, run, 20 * DAY), SETTINGS))
        .isPresent();
    assertThat(
            CompactionPlanner.plan(run, ExpiryOrder.cutoffWithin(run, files, 20 * DAY), SETTINGS))
        .isEmpty();
  }

  @Test
  void fewLongStringsAreNoShortSeries() {
    List<FileInfo> files = new ArrayList<>();
    for (int flush = 0; flush < SETTINGS.mergeFiles(); flush++) {
      List<FileInfo.Span> spans = List.of(new FileInfo.Span(flush, flush));
      files.add(
          new FileInfo("f" + flush, 32 << 20, 0, 0, 230, 101, 0, true, flush, spans)
              .withSerial(flush));
    }
    assertThat(CompactionPlanner.plan(files, 0, SETTINGS)).isEmpty();
  }

  private FileInfo merged(Compaction plan) {
    List<FileInfo> inputs = plan.inputs();
    long bytes = inputs.stream().mapToLong(FileInfo::bytes).sum();
    long min = inputs.stream().mapToLong(f -> f.spans().getFirst().minNanos()).min().orElseThrow();
    long max = inputs.stream().mapToLong(FileInfo::maxNanos).max().orElseThrow();
    double median =
        inputs.stream().mapToDouble(f -> (double) f.medianNanos() * f.bytes() / bytes).sum();
    if (plan.retainFromNanos() > min) {
      long from = plan.retainFromNanos();
      return file(
          1 + (long) ((double) bytes * (max - from) / (max - min)),
          (from + max) / 2,
          from,
          max,
          plan.coding() == Coding.QUICK);
    }
    return file(bytes, (long) median, min, max, plan.coding() == Coding.QUICK);
  }

  private FileInfo file(long bytes, long median, long min, long max) {
    return file(bytes, median, min, max, true);
  }

  private FileInfo file(long bytes, long median, long min, long max, boolean provisional) {
    return new FileInfo(
            "f" + nextName++,
            bytes,
            0,
            0,
            bytes,
            1 + bytes / 200,
            0,
            provisional,
            median,
            List.of(new FileInfo.Span(min, max)))
        .withSerial(nextName);
  }

  private static Labels named(String metric) {
    return Labels.builder().set(Labels.METRIC_NAME, metric).build();
  }

  private FileInfo flush(BatchBuilder batch) throws IOException {
    return store.flush(Fixtures.buffer(batch.build()), "f" + nextName++).withSerial(nextName);
  }

  private List<FileInfo> compact(List<FileInfo> files, Compaction plan) throws IOException {
    return plan.applyTo(files, Fixtures.merge(store, plan, "f" + nextName++));
  }
}
