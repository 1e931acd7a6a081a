package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.lsm.FileInfo.Span;
import io.skerry.rows.BatchBuilder;
import io.skerry.series.Labels;
import io.skerry.series.Selection;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Policy;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Histories of real files, which are planned and merged as a storage node does it. */
final class SettlingTest {
  /** Under so small a heap, a few meters' day counts as a large file. */
  private static final LsmSettings SETTINGS = LsmSettings.defaults().withMergeHeapBytes(400_000);

  private static final Months MONTHS = Months.of(SETTINGS.day());
  private static final long DAY = SETTINGS.day().toNanos();
  private static final long START = LocalDate.of(2024, 1, 1).toEpochDay() * DAY;
  private static final int DAYS_OF_28_MONTHS = 851;
  private static final int METERS = 8;
  private static final int READINGS_A_DAY = 24;

  private final FileStore store = new Fixtures().start(SETTINGS);
  private final Model model = new Model();
  private final Random random = new Random(1);
  private List<FileInfo> files = new ArrayList<>();
  private BatchBuilder batch = new BatchBuilder();
  private Policy policy = Policy.KEEP_ALL;
  private int today = DAYS_OF_28_MONTHS;
  private int names;
  private long flushedPoints;
  private long mergedPoints;

  @Test
  void windowsAreTheCalendarsMonths() {
    assertThat(MONTHS.windowOf(START + 59 * DAY))
        .isEqualTo(new Span(START + 31 * DAY, START + 60 * DAY - 1));
    assertThat(MONTHS.windowOf(START - 1).maxNanos()).isEqualTo(START - 1);
    assertThat(MONTHS.windowOf(Long.MIN_VALUE)).isEqualTo(MONTHS.windowOf(9000 * DAY));
    assertThat(MONTHS.windowOf(Long.MAX_VALUE)).isEqualTo(MONTHS.windowOf(50_000 * DAY));
  }

  @Test
  void liveDaysBecomeLayersAndEndedMonthsOneFile() throws IOException {
    live(70);

    assertThat(layersByWindow()).containsExactly(1, 1, 9, 3);
    assertThat(writes()).isLessThan(4);
    checkPoints();
  }

  @Test
  void aBackFillInOrderOfTimeEndsAsMonths() throws IOException {
    for (int day = 0; day < DAYS_OF_28_MONTHS; day++) {
      writeDay(day);
      if (day % 5 == 0) {
        flush();
        merge(true);
      }
    }
    merge(false);

    assertMonths();
    assertThat(writes()).isLessThan(2.5);
  }

  @Test
  void aBackFillSeriesBySeriesEndsAsMonths() throws IOException {
    for (int meter = 0; meter < 80; meter++) {
      for (int reading = 0; reading < DAYS_OF_28_MONTHS * READINGS_A_DAY; reading += 12) {
        write(meter, reading);
      }
      flush();
      merge(true);
    }
    merge(false);

    assertMonths();
    assertThat(writes()).isLessThanOrEqualTo(3);
  }

  @Test
  void theDayFilesOfAnEarlierReleaseAreRewrittenOnce() throws IOException {
    loadDayFiles();

    assertMonths();
    assertThat(mergedPoints).isEqualTo(flushedPoints);
  }

  @Test
  void aMonthTakesInTheReadingsThatCameWithTheMonthBefore() throws IOException {
    for (int day = 0; day < 91; day++) {
      writeDay(day);
      write(METERS, (day + 1) * READINGS_A_DAY);
      flush();
    }
    merge(false);

    assertThat(layersByWindow()).containsExactly(1, 1, 1, 1);
  }

  @Test
  void dailyCorrectionsOfEveryMonthLeaveTheMonthsAlone() throws IOException {
    loadDayFiles();
    List<FileInfo> months = List.copyOf(files);
    for (int round = 0; round < 20; round++) {
      for (int day = round; day < DAYS_OF_28_MONTHS; day += 20) {
        write(random.nextInt(METERS), day * READINGS_A_DAY);
      }
      flush();
      merge(false);
    }

    assertThat(files).containsAll(months);
    assertThat(layersByWindow()).hasSize(28).allMatch(layers -> layers <= 3);
    checkPoints();
  }

  @Test
  void underShortRetentionDaysStayApartAndExpireOneByOne() throws IOException {
    policy = new Policy(Duration.ofDays(7).toMillis(), List.of());
    live(36);

    assertThat(files).filteredOn(FileInfo::isSettled).hasSize(7);
    assertThat(writes()).isLessThanOrEqualTo(3);
  }

  private void assertMonths() {
    assertThat(files)
        .allMatch(
            file ->
                MONTHS
                        .windowOf(file.spans().getFirst().minNanos())
                        .equals(file.window().orElseThrow())
                    && file.maxNanos() <= file.window().orElseThrow().maxNanos());
    assertThat(layersByWindow()).hasSize(28);
    assertThat(files).hasSizeLessThanOrEqualTo(31);
    checkPoints();
  }

  private void live(int days) throws IOException {
    for (int reading = 0; reading < days * READINGS_A_DAY; reading++) {
      today = reading / READINGS_A_DAY;
      for (int meter = 0; meter < METERS; meter++) {
        write(meter, reading);
      }
      flush();
      merge(false);
    }
  }

  private void loadDayFiles() throws IOException {
    for (int day = 0; day < DAYS_OF_28_MONTHS; day++) {
      writeDay(day);
      flush();
    }
    merge(false);
  }

  private void writeDay(int day) {
    for (int point = 0; point < METERS * READINGS_A_DAY; point++) {
      write(point % METERS, day * READINGS_A_DAY + point / METERS);
    }
  }

  private void write(int meter, int reading) {
    long nanos = START + reading * (DAY / READINGS_A_DAY);
    long value = random.nextLong();
    batch.point("kwh", Map.of("meter", "m" + meter), nanos, value);
    model.put(
        Labels.builder().set(Labels.METRIC_NAME, "kwh").set("meter", "m" + meter).build(),
        nanos,
        value);
  }

  private void flush() throws IOException {
    files.add(store.flush(Fixtures.buffer(batch.build()), "f" + names).withSerial(names++));
    flushedPoints += files.getLast().points();
    batch = new BatchBuilder();
  }

  private void merge(boolean backFilling) throws IOException {
    long now = START + today * DAY + DAY / 12;
    Cutoffs cutoffs = new Cutoffs(List.of(policy), now / 1_000_000);
    var settling =
        new Settling(SETTINGS, MONTHS, Duration.ofMillis(policy.periodMillis()), cutoffs, now);
    files.removeAll(CompactionPlanner.expired(files, cutoffs.earliestNanos()));
    List<Compaction> plans;
    do {
      var choice = new MergeChoice(files, List.of(files), settling, true, backFilling);
      plans = choice.ofRecent(0).map(List::of).orElseGet(choice::ofHistory);
      for (Compaction plan : plans) {
        List<FileInfo> outputs = Fixtures.merge(store, plan, "m" + names++);
        mergedPoints += outputs.stream().mapToLong(FileInfo::points).sum();
        files = new ArrayList<>(plan.applyTo(files, outputs));
      }
    } while (!plans.isEmpty());
  }

  private List<Integer> layersByWindow() {
    return Settling.byWindow(files).stream()
        .map(window -> CompactionPlanner.groupsOf(window).size())
        .toList();
  }

  /** How often a point has been written. */
  private double writes() {
    return 1 + (double) mergedPoints / flushedPoints;
  }

  private void checkPoints() {
    model.check(store.view(files, List.of(), Long.MIN_VALUE, () -> {}), Selection.of());
  }
}
