package io.skerry.storage.rollup;

import static io.skerry.storage.rollup.RolledUpRegion.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.RollupPeriods;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A delete sees what an HA pair's joined series hides, and what its rollups only note. */
final class PairRemovalsTest {
  private static final long SECOND = 1_000;
  private static final long MINUTE = 60 * SECOND;
  private static final long HOUR = 60 * MINUTE;
  private static final long END = Instant.parse("2026-03-10T01:00:00Z").toEpochMilli();
  private static final double STALE = Double.longBitsToDouble(Points.STALE_BITS);

  private final RolledUpRegion region = new RolledUpRegion(16 << 20);

  @Test
  void aCopyIsStoredThoughItsTwinOutsideTheRangeHidesIt() throws IOException {
    for (long millis = END - 5 * MINUTE; millis < END + 5 * MINUTE; millis += MINUTE) {
      region.write("kwh", "m", "a", millis - 2 * SECOND, 7.0);
      region.write("kwh", "m", "b", millis + 2 * SECOND, 7.0);
    }
    region.flush();
    assertThat(shown(END, END + 30 * SECOND)).isEmpty();
    assertThat(region.view().storesAny(range(END, END + 30 * SECOND), ScanGuard.NONE)).isTrue();
    region.deleteAsLeader("m", END, END + 30 * SECOND, true);
    assertThat(region.view().storesAny(range(END, END + 30 * SECOND), ScanGuard.NONE)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, 3600000, false", "20000, 20000, false", "1, 19999, true", "20001, 60000, true"})
  void aMarkerThatTheLastBucketNotesGoesIfItLiesInTheRange(long from, long to, boolean stays)
      throws IOException {
    for (int scrape = -15; scrape <= 0; scrape++) {
      double value = 1200 + 10 * scrape;
      if (scrape <= -4) {
        region.write("kwh", "m", "a", END + scrape * MINUTE, scrape == -4 ? STALE : value);
      }
      region.write(
          "kwh", "m", "b", END + scrape * MINUTE + 20 * SECOND, scrape == 0 ? STALE : value);
    }
    region.write("kwh", "m", "", END + 2 * MINUTE, 1220.0);
    region.flush();
    var hourly = List.of(new RollupPeriods.Kept(HOUR, Policy.FOREVER));
    region.rollUp(
        Policy.KEEP_ALL.withPeriod(HOUR, RollupPeriods.after(HOUR, hourly)), END + HOUR + SECOND);
    long marker = END + 20 * SECOND;
    assertThat(shown(END + 1, END + HOUR)).contains(marker);
    Set<Long> before = shown(END - HOUR, END);

    region.deleteAsLeader("m", END + from, END + to, true);
    assertThat(shown(END + from, END + to)).isEmpty();
    assertThat(shown(END + 1, END + HOUR).contains(marker)).isEqualTo(stays);
    assertThat(shown(END - HOUR, END)).isEqualTo(before);
  }

  private Set<Long> shown(long firstMillis, long lastMillis) {
    Map<Long, Double> points =
        region
            .points(range(firstMillis, lastMillis), ScanGuard.NONE)
            .getOrDefault("m", new TreeMap<>());
    return points.keySet();
  }

  private static Selection range(long firstMillis, long lastMillis) {
    return Selection.of().between(firstMillis * MILLI, lastMillis * MILLI);
  }
}
