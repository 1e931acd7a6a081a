package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.promql.model.Row;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.rows.BatchBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Cached panels answer as uncached ones do, on real storage, while series are added, partners of
 * joins change, and an HA pair's replicas deliver late.
 */
final class CachedReadsTest {
  private static final long SCRAPE_MILLIS = 15_000;
  private static final int SCRAPES = 120;
  private static final List<String> PANELS =
      List.of(
          "a",
          "sum(a)",
          "count by (id) (b)",
          "sum by (site) (count_over_time(a[1m]))",
          "sum(increase(a[2m]))",
          "max(max_over_time(b[5m:1m]))",
          "a - on (site, id) b",
          "sum(a * on (site, id) sum_over_time(b[10m] offset 2m))",
          "count(a unless on (site, id) b)",
          "sum(sum_over_time(a{replica='r1'}[1m]))");

  private PairedCluster test;
  private Random random;
  private int devices = 4;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void underGrowthJoinsAndLatePairs(long seed) {
    random = new Random(seed);
    test = new PairedCluster(seed, 0, _ -> {});
    for (int device = 0; device < devices; device++) {
      send("a", device, device % 3, 0, SCRAPES / 2);
      send("b", device, device % 3, 0, SCRAPES / 2);
    }
    for (int round = 0; round < 25; round++) {
      long start = 30_000L * random.nextInt(4);
      var times = new QueryTimes(start, start + SCRAPES * SCRAPE_MILLIS, 30_000);
      for (String panel : PANELS) {
        assertThat(ask(panel, times, true))
            .as("%s in round %d", panel, round)
            .isEqualTo(ask(panel, times, false));
      }
      change();
    }
    assertThat(test.cachedSteps()).isGreaterThan(5_000);
  }

  private void change() {
    switch (random.nextInt(8)) {
      case 0 -> test.operator.flush(PairedCluster.PATIENCE);
      case 1 -> {
        for (int more = random.nextInt(1, 80); more > 0; more--) {
          sendSome(devices++);
        }
      }
      default -> sendSome(random.nextInt(random.nextBoolean() ? 4 : devices));
    }
  }

  private void sendSome(int device) {
    int first = random.nextInt(SCRAPES);
    send(
        random.nextBoolean() ? "a" : "b",
        device,
        random.nextInt(3),
        first,
        first + random.nextInt(1, 1 << random.nextInt(1, 6)));
  }

  /** Sender 0 has no replica label. Each has its own phase, and may end with a stale marker. */
  private void send(String metric, int device, int sender, int firstScrape, int endScrape) {
    Map<String, String> labels = new HashMap<>(Map.of("site", "s" + device % 4, "id", "" + device));
    if (sender > 0) {
      labels.put("replica", "r" + sender);
    }
    var batch = new BatchBuilder();
    for (int scrape = firstScrape; scrape < endScrape; scrape++) {
      boolean ends = scrape == endScrape - 1 && random.nextBoolean();
      long millis = scrape * SCRAPE_MILLIS + 4_000L * sender;
      batch.point(
          metric, labels, millis * 1_000_000, ends ? Row.ABSENT : 4.0 * scrape + random.nextInt(4));
    }
    test.write(batch);
  }

  /** Values are rounded, since sums are taken in any order. */
  private List<String> ask(String text, QueryTimes times, boolean cached) {
    List<String> points = new ArrayList<>();
    for (Result.Series series : test.ask(text, times, PairedCluster.BY_SITE, cached)) {
      for (int at = 0; at < series.millis().length; at++) {
        points.add(
            series.labels()
                + " "
                + series.millis()[at]
                + " "
                + (float) (series.values()[at] + 0.1));
      }
    }
    return points;
  }
}
