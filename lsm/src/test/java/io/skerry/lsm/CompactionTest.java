package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import io.skerry.series.Labels;
import io.skerry.series.Selection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CompactionTest {
  private static final LsmSettings SETTINGS = LsmSettings.defaults();
  private static final long DAY = SETTINGS.window().toNanos();

  private final FileStore store = new Fixtures().start(SETTINGS);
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
        List<FileInfo> merged = compact(files, new Compaction(files.subList(first, end), 0));
        model.check(store.view(merged, List.of(), 0, () -> {}), Selection.of());
      }
    }
    Compaction acrossTheCorrection = new Compaction(List.of(files.get(0), files.get(2)), 0);
    assertThatThrownBy(() -> compact(files, acrossTheCorrection))
        .hasMessageContaining("neighbours");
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
        files = new ArrayList<>(plan.get().applyTo(files, Optional.of(merged)));
      }
      long kept = files.stream().mapToLong(FileInfo::bytes).sum();
      assertThat(kept).isLessThan(16 * 288 * typicalBytes);
      assertThat((long) files.size()).isLessThan(50 + 16 * kept / SETTINGS.mergeHeapBytes());
    }
    assertThat(1 + (double) rewritten / flushed).as("write amplification").isLessThan(5);
  }

  @Test
  void filesThatAreMostlyKeysMergeFewAtATimeWithinTheHeapLimit() throws IOException {
    List<FileInfo> files = new ArrayList<>();
    for (int time = 0; time < 8; time++) {
      BatchBuilder batch = new BatchBuilder();
      for (int device = 0; device < 1000; device++) {
        batch.point("m", Map.of("device", "x".repeat(500) + device), time, 1);
      }
      files.add(flush(batch));
    }
    assertThat(files.getFirst().mergeHeapBytes()).isGreaterThan(1_500_000);
    Compaction plan =
        CompactionPlanner.plan(files, 0, SETTINGS.withMergeHeapBytes(6_000_000)).orElseThrow();
    assertThat(plan.inputs()).hasSize(3);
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
          1 + (long) ((double) bytes * (max - from) / (max - min)), (from + max) / 2, from, max);
    }
    return file(bytes, (long) median, min, max);
  }

  private FileInfo file(long bytes, long median, long min, long max) {
    return new FileInfo(
        "f" + nextName++,
        bytes,
        0,
        0,
        bytes,
        4 * bytes,
        median,
        List.of(new FileInfo.Span(min, max)));
  }

  private static Labels named(String metric) {
    return Labels.builder().set(Labels.METRIC_NAME, metric).build();
  }

  private FileInfo flush(BatchBuilder batch) throws IOException {
    return store.flush(Fixtures.buffer(batch.build()), "f" + nextName++);
  }

  private List<FileInfo> compact(List<FileInfo> files, Compaction plan) throws IOException {
    return plan.applyTo(files, store.compact(plan, "f" + nextName++));
  }
}
