package io.skerry.storage.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.logclient.Checkpoint;
import io.skerry.lsm.FileInfo;
import io.skerry.query.cache.StoredResults;
import io.skerry.rows.DeltaRowsWriter;
import io.skerry.series.ChangeLog;
import io.skerry.series.ChangedTimes;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RollupPeriods;
import io.skerry.series.retention.Selector;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.services.Removals;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RegionChangesTest {
  private static final long HOUR = Duration.ofHours(1).toMillis();
  private static final long DAY = 24 * HOUR;
  private static final long MILLI = 1_000_000;
  private static final Policy POLICY =
      new Policy(400 * DAY, List.of())
          .withRule(Selector.of(List.of(Matcher.metric("m"))), 30 * DAY);

  private final Removals removals = new Removals();
  private final RegionChanges changes = new RegionChanges(removals);

  @Test
  void expiryTouchesOnlyWhatEachCutoffHasPassed() {
    retain(POLICY, 1000 * DAY);

    assertThat(changedMillis(false, () -> retain(POLICY, 1000 * DAY))).isEmpty();
    assertThat(changedMillis(false, () -> retain(POLICY, 1000 * DAY + HOUR)))
        .containsExactly(
            List.of(600 * DAY, 600 * DAY + HOUR - 1), List.of(970 * DAY, 970 * DAY + HOUR - 1));
  }

  @Test
  void aNewPeriodLeavesWhatNoCutoffReaches() {
    retain(POLICY, 1000 * DAY);

    assertThat(changedMillis(false, () -> retain(POLICY.withPeriod(100 * DAY), 1000 * DAY)))
        .containsExactly(List.of(600 * DAY, 970 * DAY - 1));
  }

  /** A result whose scan met no rollup has yet to learn of an imported bucket. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRowAmongRollupsTouchesItsWholeBucket(boolean metRollups) {
    var daily = RollupPeriods.after(DAY, List.of(new RollupPeriods.Kept(DAY, 400 * DAY)));
    retain(Policy.KEEP_ALL.withPeriod(DAY, daily), 1000 * DAY);
    var row = new ByteWriter();
    List.of(0, 0, Long.BYTES).forEach(row::writeVarInt);
    row.writeLong(Bytes.zigzag((900 * DAY + 12 * HOUR) * MILLI));

    List<Long> changed =
        changedMillis(metRollups, () -> changes.onRows(DeltaRowsWriter.of(row.slice()))).getFirst();

    long margin = metRollups ? DAY : 0;
    assertThat(changed.getFirst()).isBetween(899 * DAY - margin, 900 * DAY);
    assertThat(changed.getLast()).isBetween(901 * DAY, 902 * DAY + margin);
  }

  @Test
  void lateRowsAmongLiveOnesTouchOnlyTheirOwnTimes() {
    var rows = new DeltaRowsWriter();
    for (long millis : new long[] {DAY, HOUR, DAY + 2, HOUR - 2, 5 * HOUR}) {
      rows.add(0, 1, millis * MILLI, new byte[Long.BYTES], 0, 0);
    }

    assertThat(changedMillis(false, () -> changes.onRows(rows.finish())))
        .containsExactly(
            List.of(HOUR - 2, HOUR), List.of(5 * HOUR, 5 * HOUR), List.of(DAY, DAY + 2));
  }

  @Test
  void noRowIsMissedByAVersionOrByTheUnflushedTimes() {
    var random = new Random(1);
    List<Long> unflushed = new ArrayList<>();
    for (int step = 1; step <= 2_000; step++) {
      ChangeLog.Version before = changes.now();
      List<Long> added = addRowsOfThreeAges(random);
      unflushed.addAll(added);
      switch (random.nextInt(4)) {
        case 0 -> {
          changes.onFrozen(step);
          unflushed = addRowsOfThreeAges(random);
          added.addAll(unflushed);
          changes.onManifest(
              Manifest.empty(0), new Manifest(0, step, List.of(), List.of()), false, true);
        }
        case 1 -> {
          added = List.copyOf(unflushed);
          changes.onDropped();
          unflushed.clear();
        }
        default -> {}
      }
      ChangedTimes kept =
          changes.withCopy(0, Checkpoint.NONE, StoredResults.Copy::unflushed).orElseThrow();
      assertThat(unflushed).allMatch(nanos -> holds(kept, nanos));
      ChangedTimes since = changes.now().differenceFrom(before, false).orElseThrow();
      assertThat(added).allMatch(nanos -> holds(since, nanos));
    }
  }

  private List<Long> addRowsOfThreeAges(Random random) {
    long[] ages = random.longs(3, -1000 * DAY * MILLI, 1000 * DAY * MILLI).toArray();
    List<Long> times = new ArrayList<>();
    var rows = new DeltaRowsWriter();
    for (int row = random.nextInt(6); row >= 0; row--) {
      times.add(ages[random.nextInt(3)] + random.nextLong(3_000 * MILLI));
      rows.add(0, 1, times.getLast(), new byte[Long.BYTES], 0, 0);
    }
    changes.onRows(rows.finish());
    return times;
  }

  private static boolean holds(ChangedTimes times, long nanos) {
    return IntStream.range(0, times.size())
        .anyMatch(range -> times.minNanos(range) <= nanos && nanos <= times.maxNanos(range));
  }

  @Test
  void entriesThatArriveOnlyInAFileTouchItsTimes() {
    List<FileInfo.Span> spans = List.of(new FileInfo.Span(HOUR * MILLI, DAY * MILLI));
    var file = new FileInfo("regions/0/1-1.data", 9, 1, 0, 2, 1, 0, true, DAY * MILLI, spans);
    var flushed = new Manifest(0, 2, List.of(file), List.of());

    assertThat(
            changedMillis(false, () -> changes.onManifest(Manifest.empty(0), flushed, false, true)))
        .isEmpty();
    assertThat(
            changedMillis(false, () -> changes.onManifest(Manifest.empty(0), flushed, true, true)))
        .containsExactly(List.of(HOUR, DAY));
  }

  @Test
  void aFileThatGoesWithNoSuccessorTouchesItsTimes() {
    List<FileInfo.Span> spans = List.of(new FileInfo.Span(HOUR * MILLI, DAY * MILLI));
    List<Manifest> holders =
        Stream.of("regions/0/1-1.data", "regions/0/1-2.data")
            .map(name -> new FileInfo(name, 9, 1, 0, 2, 1, 0, true, DAY * MILLI, spans))
            .map(file -> new Manifest(0, 2, List.of(file), List.of()))
            .toList();
    Manifest first = holders.getFirst();

    assertThat(
            changedMillis(false, () -> changes.onManifest(first, holders.getLast(), false, true)))
        .isEmpty();
    assertThat(
            changedMillis(false, () -> changes.onManifest(first, Manifest.empty(0), false, true)))
        .containsExactly(List.of(HOUR, DAY));
  }

  private void retain(Policy policy, long nowMillis) {
    Retention retention = Retention.KEEP_ALL.withPolicy(policy).withClockAt(nowMillis);
    removals.update(ClusterSettings.NONE.with(Retention.SETTING, retention));
    changes.onSettings();
  }

  private List<List<Long>> changedMillis(boolean joinsCopies, Runnable change) {
    ChangeLog.Version before = changes.now();
    change.run();
    ChangedTimes times = changes.now().differenceFrom(before, joinsCopies).orElseThrow();
    return IntStream.range(0, times.size())
        .mapToObj(range -> List.of(times.minNanos(range) / MILLI, times.maxNanos(range) / MILLI))
        .toList();
  }
}
