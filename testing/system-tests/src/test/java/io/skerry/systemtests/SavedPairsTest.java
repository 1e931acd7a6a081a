package io.skerry.systemtests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * The simulator's {@code LastingAnswersTest}, with the real tools and with pairs that the real
 * 0.8.0 stored.
 */
class SavedPairsTest {
  private static final String SAVED = "src/test/resources/clusters/0.8.0-pairs/saved.tar.gz";
  private static final String OPTIONS = "--small --auto-split off";

  /** Such old points are rolled up in steps of 45 days, of which one ends here. */
  private static final long MIDDLE = Instant.parse("2023-12-19T00:00:00Z").getEpochSecond();

  private static final int HOUR = 3600;

  /** Rollups answer these exactly, or they read only what stays raw. */
  private static final List<String> EXACT =
      List.of(
          question("increase(pair_wh[2h])", HOUR, HOUR, HOUR),
          question("sum_over_time(pair_wh[1h])", 0, HOUR, HOUR),
          question("increase(pair_wh[2m])", 120, 1200, 60));

  private static final List<String> ALL =
      Stream.concat(
              EXACT.stream(),
              Stream.of(
                  question("increase(pair_wh[3m])", -600, 600, 60),
                  question("pair_wh", -2 * HOUR, HOUR, 300)))
          .toList();

  @TempDir Path dir;
  private final Map<String, Map<String, Float>> answers = new HashMap<>();

  private static String question(String query, int from, int to, int step) {
    return "/api/v1/query_range?query=%s&start=%d&end=%d&step=%d"
        .formatted(StoreClient.escape(query), MIDDLE + from, MIDDLE + to, step);
  }

  @Test
  void noUpkeepChangesAnAnswer() throws Exception {
    Programs.run("tar", "-xzf", SAVED, "-C", dir.toString());
    String pairs = " --regions 2 --replica-label replica --replica-interval 1m";
    try (LocalCluster cluster = LocalCluster.start(dir, OPTIONS);
        LocalCluster copy = LocalCluster.start(dir.resolve("copy"), OPTIONS + pairs)) {
      learn(cluster);
      for (String upkeep :
          List.of(
              "/admin/upgrade/finalize", "/admin/flush", "/api/v1/admin/tsdb/clean_tombstones")) {
        cluster.client().post(upkeep);
        check(cluster, ALL, upkeep);
      }

      String rule =
          "/admin/retention?period=%ds&rollup=1h:100y&grace=1s&confirm=true&accept_clock=true"
              .formatted(Instant.now().getEpochSecond() - MIDDLE - 240 * HOUR);
      cluster.client().post(rule);
      String raw = question("sum(count_over_time(pair_wh{replica='a'}[1h]))", 0, HOUR, HOUR);
      Await.until(
          "only the first half is rolled up",
          () -> {
            // An idle region would look at the rule only minutes later.
            cluster.write(
                IntStream.range(0, 20)
                    .mapToObj("live,meter=%d v=1\n"::formatted)
                    .collect(joining()));
            cluster.client().post("/admin/flush");
            return ask(cluster, raw).size() == 1;
          });
      check(cluster, EXACT, "the rollup");
      learn(cluster);

      copy.client().post(rule);
      String file = dir.resolve("all.jsonl").toString();
      skerry(cluster, "export", "pair_wh", "-o", file);
      skerry(copy, "import", file);
      check(copy, ALL, "an import");

      String backups = dir.resolve("backups").toString();
      skerry(cluster, "backup", "--to", backups);
      skerry(cluster, "delete", "--match=pair_wh", "--yes");
      assertThat(ask(cluster, ALL.getLast())).isEmpty();
      skerry(cluster, "restore", "--from", backups, "--match=pair_wh");
      check(cluster, ALL, "a restore");
    }
  }

  private static void skerry(LocalCluster cluster, String... words) throws Exception {
    Programs.run(
        Stream.of(
                Stream.of(Programs.skerry()), Stream.of(words), Stream.of("--url=" + cluster.url()))
            .flatMap(each -> each)
            .toArray(String[]::new));
  }

  private void learn(LocalCluster cluster) throws IOException {
    for (String question : ALL) {
      answers.put(question, ask(cluster, question + "&nocache=1"));
      assertThat(answers.get(question)).as(question).hasSizeGreaterThanOrEqualTo(300);
    }
    check(cluster, ALL, "no change");
  }

  private void check(LocalCluster cluster, List<String> questions, String after)
      throws IOException {
    for (String question : questions) {
      for (String asked : List.of(question, question + "&nocache=1")) {
        Map<String, Float> given = ask(cluster, asked);
        assertThat(given).as("%s after %s", asked, after).hasSameSizeAs(answers.get(question));
        given.entrySet().removeAll(answers.get(question).entrySet());
        assertThat(given).as("what changed of %s after %s", asked, after).isEmpty();
      }
    }
  }

  /** Values are rounded, since sums are taken in any order. */
  private static Map<String, Float> ask(LocalCluster cluster, String question) throws IOException {
    Map<String, Float> values = new TreeMap<>();
    for (JsonNode series : cluster.client().get(question).at("/data/result")) {
      for (JsonNode point : series.path("values")) {
        values.put(
            series.path("metric") + " " + point.get(0), Float.valueOf(point.get(1).asString()));
      }
    }
    return values;
  }
}
