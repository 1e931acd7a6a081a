package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.Bench;
import io.skerry.bench.Report;
import io.skerry.bench.check.Verdict;
import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Scale;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One region fills the room for spilled files and then the write buffer, faster than a throttled
 * store drains it. Three senders share the node: one writes to the hot region alone, one to the
 * others alone, and one to both in each request, with under a tenth of the hot region's bytes. None
 * retries, so the check also shows that a refused request left no trace.
 */
class HotRegionTest {
  private static final int BUFFER_MIB = Scale.pick(24, 2048);
  private static final long RESIDENT_BOUND_MIB = 2L * BUFFER_MIB + 1024 + 768;
  private static final Duration LONGEST_STALL = Duration.ofSeconds(30);
  private static final String CLUSTER =
      "--storage 1 --controllers 1 --partition-by grid,zone --topic-budget 3GiB "
          + Scale.pick(
              "--regions 16 --store-upload-limit 96KiB --spill 512KiB",
              "--regions 80 --store-upload-limit 2MiB --spill 32MiB")
          + " --write-buffer "
          + BUFFER_MIB
          + "MiB";
  private static final int SERIES_PER_ZONE = 20_000;
  private static final int COLD_ZONES = Scale.pick(2, 60);
  private static final int MIXED_ZONES = Scale.pick(2, 10);
  private static final String COLD_LOAD =
      Scale.pick("--rate 10k --batch 20 --connections 4", "--rate 3M --connections 64");
  private static final String MIXED_LOAD =
      Scale.pick("--rate 2k --connections 4", "--rate 50k --connections 16") + " --shuffled";
  private static final String HOT_LOAD =
      Scale.pick("--rate 600k --connections 300", "--rate 1300k --connections 5200");
  private static final Duration CALM = Duration.ofSeconds(Scale.pick(3, 90));
  private static final Duration HOT = Duration.ofSeconds(Scale.pick(6, 90));

  @ParameterizedTest(name = "hot batches of {0} lines, mixed ones of {1}")
  @MethodSource("batchSizes")
  void theHotRegionSuffersAlone(int hotLines, int mixedLines, @TempDir Path dir) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, CLUSTER)) {
      NodeProcess storage = cluster.nodes("storage").getFirst();
      int hotRegion = regionOf(cluster, "hot", 0);
      Bench hot = sender(cluster, "hot", 1, HOT_LOAD + " --batch " + hotLines);
      Bench cold = sender(cluster, name(cluster, COLD_ZONES, hotRegion, 0), COLD_ZONES, COLD_LOAD);
      Bench mixed =
          sender(
              cluster,
              name(cluster, MIXED_ZONES, hotRegion, 1),
              MIXED_ZONES,
              MIXED_LOAD + " --batch " + mixedLines);

      // Compilation and a fresh heap would flatter the comparison with the calm phase.
      Phase warming = new Phase(cold, mixed);
      Thread.sleep(CALM.dividedBy(3));
      warming.end("warming");
      Phase calm = new Phase(cold, mixed);
      Thread.sleep(CALM);
      double calmMillis = calm.end("calm").waits().p99();

      Future<Report> heat = Background.call(hot::write);
      Phase filling = new Phase(cold, mixed);
      do {
        Thread.sleep(500);
      } while (!heat.isDone() && limitedRegions(storage) == 0);
      assertThat(filling.end("filling").clientErrors()).isZero();

      Phase full = new Phase(cold, mixed);
      double mostWaiting = 0;
      double mostBuffered = 0;
      for (long tenths = HOT.toMillis() / 100; tenths > 0; tenths--) {
        Thread.sleep(100);
        NodeProcess gateway = cluster.nodes("gateway").getFirst();
        mostWaiting = Math.max(mostWaiting, gateway.metric("skerry_gateway_waiting_writes"));
        mostBuffered = Math.max(mostBuffered, storage.metric("skerry_storage_memory_bytes"));
      }
      Report others = full.end("full");
      hot.stop();
      Report stalled = print("hot", heat.get());
      long resident = stalled.peakResidentBytes().get("storage");
      System.out.printf(
          "at most %,.0f requests stalled, %,.0f bytes buffered, %,d MiB resident; longest stall %d"
              + " ms%n",
          mostWaiting, mostBuffered, resident >> 20, hot.tally().longestAttempt().toMillis());

      assertThat(others.clientErrors()).as("refusals for other regions").isZero();
      assertThat(stalled.statuses().keySet()).containsExactlyInAnyOrder("204", "503");
      assertThat(mostBuffered).isLessThan(storage.metric("skerry_storage_memory_limit_bytes"));
      assertThat(hot.tally().longestAttempt()).isLessThan(LONGEST_STALL);
      assertThat(resident).isLessThan(RESIDENT_BOUND_MIB << 20);
      Await.until("the hot region opens again", () -> limitedRegions(storage) == 0);
      for (Bench bench : new Bench[] {hot, cold, mixed}) {
        Verdict verdict = bench.check();
        System.out.println(verdict.text());
        assertThat(verdict.passed()).as(verdict.text()).isTrue();
      }
      if (Scale.full()) {
        assertThat(mostWaiting).as("stalled requests").isGreaterThanOrEqualTo(5_000);
        assertThat(others.waits().p99()).as("p99 of other regions").isLessThan(2 * calmMillis);
      }
    }
  }

  static Stream<Arguments> batchSizes() {
    return Stream.of(
        Arguments.of(50, Scale.pick(24, 240)), Arguments.of(1000, Scale.pick(60, 5000)));
  }

  /** A stretch in which the cold and the mixed sender write. */
  private static final class Phase {
    private final Bench cold;
    private final Bench mixed;
    private final Future<Report> coldReport;
    private final Future<Report> mixedReport;

    Phase(Bench cold, Bench mixed) {
      this.cold = cold;
      this.mixed = mixed;
      coldReport = Background.call(cold::write);
      mixedReport = Background.call(mixed::write);
    }

    /** Returns the cold sender's figures. */
    Report end(String name) throws Exception {
      cold.stop();
      mixed.stop();
      Report ofMixed = print(name + ", mixed", mixedReport.get());
      assertThat(ofMixed.statuses().keySet()).as("none in doubt").isSubsetOf("204", "503");
      assertThat(ofMixed.clientErrors() * 100)
          .as("at most 1 in 100 refused")
          .isLessThanOrEqualTo(ofMixed.statuses().get("204"));
      assertThat(mixed.tally().longestAttempt()).isLessThan(LONGEST_STALL);
      System.out.printf(
          "longest stall of a mixed request %d ms%n", mixed.tally().longestAttempt().toMillis());
      return print(name + ", cold", coldReport.get());
    }
  }

  private static Bench sender(LocalCluster cluster, String name, int zones, String load)
      throws IOException {
    return cluster.bench(
        "--name %s --series %d %s --no-retry --no-flush --duration 30m"
            .formatted(name, zones * SERIES_PER_ZONE, load));
  }

  /** A name for a grid of which just so many zones fall in the hot region. */
  private static String name(LocalCluster cluster, int zones, int hotRegion, int hotZones)
      throws IOException {
    for (int attempt = 0; ; attempt++) {
      String name = "grid" + hotZones + "x" + attempt;
      int found = 0;
      for (int zone = 0; zone < zones; zone++) {
        found += regionOf(cluster, name, zone) == hotRegion ? 1 : 0;
      }
      if (found == hotZones) {
        return name;
      }
    }
  }

  private static int regionOf(LocalCluster cluster, String grid, int zone) throws IOException {
    String series = "any{grid=\"%s\",zone=\"z%d\"}".formatted(grid, zone);
    return cluster
        .client()
        .get("/admin/locate?series=" + StoreClient.escape(series))
        .path("region")
        .asInt();
  }

  private static double limitedRegions(NodeProcess storage) throws IOException {
    return storage.metric("skerry_storage_regions{state=\"slowed\"")
        + storage.metric("skerry_storage_regions{state=\"closed\"");
  }

  private static Report print(String what, Report report) {
    System.out.printf(
        "%-15s %,.0f points/s for %.0f s, %s, %s%n",
        what, report.pointsPerSecond(), report.seconds(), report.statuses(), report.waits().text());
    report.firstErrors().values().forEach(System.out::println);
    return report;
  }
}
