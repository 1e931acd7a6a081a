package io.skerry.sim.cluster;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.Row;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;

/**
 * Counters that HA pairs scrape each minute around one time. Near that time their replicas have
 * gaps and stale markers, and the counters restart. Most pairs' clocks differ.
 */
final class DrawnPairs {
  static final int METERS = 120;
  static final long MINUTE = 60_000;

  /** On each side of the middle. */
  static final int SCRAPES = 30;

  private static final int NEAR = 6;

  /** A correction has no replica. */
  record Sample(int meter, String replica, int revision, long millis, double value) {}

  private final Random random;
  private final long middleMillis;
  private final List<Sample> scraped = new ArrayList<>();

  DrawnPairs(Random random, long middleMillis) {
    this.random = random;
    this.middleMillis = middleMillis;
    for (int meter = 0; meter < METERS; meter++) {
      NavigableSet<Long> starts = new TreeSet<>(List.of(middleMillis - 1000 * MINUTE));
      for (int restarts = random.nextInt(3); restarts > 0; restarts--) {
        starts.add(anyNearTime());
      }
      long phase = 1000L * random.nextInt(60);
      scrape(meter, meter % 10 == 0 ? "" : "a", phase, 0, starts);
      long skew = random.nextInt(4) == 0 ? 0 : 1000L * random.nextInt(-240, 241);
      scrape(meter, "b", random.nextBoolean() ? phase : 1000L * random.nextInt(60), skew, starts);
    }
  }

  private void scrape(int meter, String replica, long phase, long skew, NavigableSet<Long> starts) {
    int gap = random.nextInt(-NEAR, NEAR);
    int back = gap + random.nextInt(replica.equals("b") ? 3 : 2 * NEAR);
    for (int scrape = -SCRAPES; scrape < SCRAPES; scrape++) {
      long millis = middleMillis + scrape * MINUTE + phase;
      if (scrape < gap || scrape >= back) {
        long seconds = (millis - skew - starts.lower(millis - skew)) / 1000;
        scraped.add(new Sample(meter, replica, 0, millis, seconds));
      } else if (scrape == gap && random.nextInt(3) == 0) {
        scraped.add(new Sample(meter, replica, 0, millis, Row.ABSENT));
      }
    }
  }

  /** A whole second. */
  long anyNearTime() {
    return middleMillis + 1000L * random.nextInt(-60 * NEAR, 60 * NEAR);
  }

  /** All that was scraped, parted into what comes in time and a backlog. */
  List<Sample> scraped(boolean late) {
    return scraped.stream()
        .filter(each -> late == (each.replica.equals("b") && each.meter % 2 == 0))
        .toList();
  }

  /** About one for each meter, at a scrape's time. Some are out of order with their neighbours. */
  List<Sample> corrections(int revision) {
    return someNear().stream()
        .map(
            each -> {
              int error = random.nextInt(4) == 0 ? random.nextInt(-100, 100) : 1;
              return new Sample(each.meter, "", revision, each.millis, each.value + error);
            })
        .toList();
  }

  /** About one scrape for each meter, as it would be sent again. */
  List<Sample> someNear() {
    return scraped.stream()
        .filter(each -> Math.abs(each.millis - middleMillis) < NEAR * MINUTE)
        .filter(each -> Row.present(each.value) && random.nextInt(3 * NEAR) == 0)
        .toList();
  }

  static BatchBuilder batchOf(List<Sample> samples) {
    var batch = new BatchBuilder();
    for (Sample each : samples) {
      Slice key = keyOf(each.meter, each.replica, each.revision);
      batch.row(Schema.of("kwh"), key, each.millis * 1_000_000, each.value);
    }
    return batch;
  }

  /** Lines of two measurements that make one name, in any order and any of two revisions. */
  BatchBuilder spellings(long millis) {
    var batch = new BatchBuilder();
    for (int line = 0; line < 40; line++) {
      batch.row(
          random.nextBoolean()
              ? Schema.ofLine("grid_power", List.of("max"))
              : Schema.ofLine("grid", List.of("power_max")),
          keyOf(random.nextInt(10), "", random.nextInt(2)),
          (millis + MINUTE * random.nextInt(5)) * 1_000_000,
          (double) line);
    }
    return batch;
  }

  private static Slice keyOf(int meter, String replica, int revision) {
    Slice key =
        Keys.encode(Map.of("meter", "" + meter, "replica", replica, "site", "s" + meter % 4));
    return revision == 0 ? key : RevisionMarks.after(key, revision);
  }
}
