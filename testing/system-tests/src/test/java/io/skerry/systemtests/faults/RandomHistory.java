package io.skerry.systemtests.faults;

import static io.skerry.bench.store.StoreClient.escape;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Random use of pairs, corrections, deletes, spellings and rollups, which can be lived several
 * times over in one cluster. Each life has its own value of the label {@code life}, and its answers
 * leave that out. So what one release made of some steps can be compared with what another makes of
 * them.
 */
final class RandomHistory {
  private static final int PAIRS = 6;
  private static final int SCRAPES = 8;
  private static final int INTERVAL = 15;
  private static final int HOUR = 3600;
  private static final int ROLLED_HOURS = 12;
  private static final long ROLLED_START = Instant.parse("2024-03-05T00:00:00Z").getEpochSecond();

  /** One request. */
  sealed interface Step {}

  /** Lines in seconds, with {@code LIFE} for that label's value. */
  private record Write(List<String> lines) implements Step {}

  private record Delete(String matchers, String from, String through) implements Step {}

  private record Flush() implements Step {}

  private final Random random;
  private final long start =
      Instant.now().truncatedTo(ChronoUnit.HOURS).minus(Duration.ofHours(2)).getEpochSecond();

  RandomHistory(long seed) {
    random = new Random(seed);
  }

  /** Writes old readings, of which some are a pair's and some corrected, and has them rolled up. */
  void rollUp(LocalCluster cluster, List<String> lives) throws IOException, InterruptedException {
    List<String> readings = new ArrayList<>();
    List<String> corrections = new ArrayList<>();
    for (int n = 1; n <= ROLLED_HOURS * 12; n++) {
      long at = ROLLED_START + 300L * n - 100;
      readings.add(rolled("lone", n, at));
      if (random.nextInt(6) > 0) {
        readings.add(rolled("pair,replica=a", n, at));
      }
      readings.add(rolled("pair,replica=b", n, at + 2));
      if (random.nextInt(10) == 0) {
        corrections.add(rolled(random.nextBoolean() ? "lone" : "pair", random.nextInt(200), at));
      }
    }
    live(cluster, lives, List.of(new Write(readings), new Write(corrections), new Flush()));
    String rule = escape("{tier=\"rolled\"}");
    cluster
        .client()
        .post("/admin/retention?period=1y&rollup=1h:100y&grace=1s&confirm=true&match=" + rule);
    String raw =
        "/api/v1/query?time=%d&query=%s"
            .formatted(ROLLED_START + ROLLED_HOURS * HOUR, escape("feeder_kwh[1d]"));
    Await.until(
        "all is rolled up",
        () ->
            cluster
                .client()
                .get(raw)
                .at("/data/result")
                .valueStream()
                .allMatch(series -> series.path("values").size() <= ROLLED_HOURS));
  }

  private static String rolled(String site, int kwh, long at) {
    return "feeder,life=LIFE,tier=rolled,site=%s kwh=%di %d".formatted(site, kwh, at);
  }

  List<Step> draw(int count) {
    return Stream.generate(this::draw).limit(count).toList();
  }

  private Step draw() {
    int pair = random.nextInt(PAIRS);
    int first = random.nextInt(SCRAPES);
    int last = Math.min(SCRAPES - 1, first + random.nextInt(4));
    String replica = random.nextBoolean() ? "a" : "b";
    int kind = random.nextInt(100);
    if (kind < 45) {
      // Mostly the reading that both replicas saw, as from one that is late or sends again.
      int error = random.nextInt(3) == 0 ? random.nextInt(1, 9) : 0;
      return new Write(
          IntStream.rangeClosed(first, last)
              .mapToObj(
                  n ->
                      scrape(
                          pair, ",replica=" + replica, 100 * n + error, timeOf(pair, replica, n)))
              .toList());
    } else if (kind < 72) {
      return new Write(
          List.of(
              scrape(
                  pair, "", 100 * first + random.nextInt(10, 99), timeOf(pair, replica, first))));
    } else if (kind < 80) {
      String line = random.nextBoolean() ? "net_rx,%s bytes=%d %d" : "net,%s rx_bytes=%d %d";
      return new Write(
          List.of(
              line.formatted(
                  "life=LIFE,tier=spelled,site=" + pair, random.nextInt(99), start + first)));
    } else if (kind < 91) {
      return new Flush();
    } else if (kind < 98) {
      String copy =
          List.of("", "", ",replica=\"\"", ",replica=\"" + replica + "\"").get(random.nextInt(4));
      long from = timeOf(pair, replica, first);
      return new Delete(
          "tier=\"raw\",job=\"%d\"%s".formatted(pair, copy),
          "" + from,
          "" + (from + (long) INTERVAL * random.nextInt(2)));
    } else if (kind < 99) {
      return new Delete(
          "tier=\"spelled\",site=\"%d\"".formatted(pair), "" + start, "" + (start + first));
    }
    long from = ROLLED_START + (long) HOUR * first;
    return new Delete(
        "tier=\"rolled\",site=\"%s\"".formatted(pair % 2 == 0 ? "lone" : "pair"),
        from + ".001",
        "" + (from + HOUR));
  }

  /** In every third pair the replicas' timestamps differ. */
  private long timeOf(int pair, String replica, int scrape) {
    return start + (long) INTERVAL * scrape + (pair % 3 == 0 && replica.equals("b") ? 2 : 0);
  }

  private static String scrape(int pair, String replica, int value, long at) {
    return "node,life=LIFE,tier=raw,job=%d%s total=%d %d".formatted(pair, replica, value, at);
  }

  /** Takes the steps in each of these lives, through the gateways in turn. */
  static void live(LocalCluster cluster, List<String> lives, List<Step> steps)
      throws IOException, InterruptedException {
    List<URI> gateways = cluster.client().urls();
    int turn = 0;
    for (Step step : steps) {
      switch (step) {
        case Write(List<String> lines) -> {
          String body =
              lives.stream()
                  .flatMap(life -> lines.stream().map(line -> line.replace("LIFE", life)))
                  .collect(joining("000000000\n", "", "000000000\n"));
          var answer = cluster.write(gateways.get(turn++ % gateways.size()), body);
          assertThat(answer.statusCode()).as(answer.body()).isEqualTo(204);
        }
        case Delete(String matchers, String from, String through) -> {
          String selector = "{life=~\"%s\",%s}".formatted(String.join("|", lives), matchers);
          cluster
              .client()
              .post(
                  "/api/v1/admin/tsdb/delete_series?match=%s&start=%s&end=%s&request_id=%s"
                      .formatted(escape(selector), from, through, UUID.randomUUID()));
        }
        case Flush _ -> cluster.client().post("/admin/flush");
      }
    }
  }

  /** What a gateway says of one life, as sorted rows for each question. */
  Map<String, List<String>> answers(URI gateway, String life) throws IOException {
    StoreClient client = new StoreClient(List.of(gateway), null);
    Map<String, List<String>> answers = new TreeMap<>();
    for (String selector :
        List.of(
            "{life='LIFE',tier!='rolled'}",
            "{life='LIFE',tier='raw',replica=~'.*'}",
            "{life='LIFE',tier='raw',replica='b'}")) {
      answers.put(selector, withoutLife(export(client, selector.replace("LIFE", life))));
    }
    String recent = "&start=%d&end=%d&step=5".formatted(start, start + SCRAPES * INTERVAL);
    String old =
        "&start=%d&end=%d&step=%d"
            .formatted(ROLLED_START + HOUR, ROLLED_START + ROLLED_HOURS * HOUR, HOUR);
    for (String query :
        List.of(
            "node_total{life='LIFE'}",
            "count_over_time(node_total{life='LIFE'}[1m])",
            "increase(node_total{life='LIFE'}[1m])",
            "sum_over_time(node_total{life='LIFE',replica=''}[1m])",
            "feeder_kwh{life='LIFE'}",
            "count_over_time(feeder_kwh{life='LIFE'}[1h])",
            "sum_over_time(feeder_kwh{life='LIFE'}[1h])",
            "increase(feeder_kwh{life='LIFE'}[2h])")) {
      String path = "/api/v1/query_range?query=" + escape(query.replace("LIFE", life));
      JsonNode result = client.get(path + (query.contains("feeder") ? old : recent));
      answers.put(query, withoutLife(result.at("/data/result").valueStream().toList()));
    }
    return answers;
  }

  /** The samples that the replicas' own series hold, as they would send them again. */
  static Step resendOfCopies(LocalCluster cluster, String life) throws IOException {
    List<String> lines = new ArrayList<>();
    for (JsonNode copy :
        export(cluster.client(), "{life='%s',tier='raw',replica!=''}".formatted(life))) {
      for (int n = 0; n < copy.path("values").size(); n++) {
        lines.add(
            scrape(
                Integer.parseInt(copy.at("/metric/job").asString()),
                ",replica=" + copy.at("/metric/replica").asString(),
                copy.path("values").get(n).asInt(),
                copy.path("timestamps").get(n).asLong() / 1000));
      }
    }
    return new Write(lines);
  }

  private static List<JsonNode> export(StoreClient client, String selector) throws IOException {
    try (InputStream body = client.open("GET", "/api/v1/export?match=" + escape(selector))) {
      return new String(body.readAllBytes(), UTF_8)
          .lines()
          .map(JsonMapper.shared()::readTree)
          .toList();
    }
  }

  private static List<String> withoutLife(List<JsonNode> rows) {
    return rows.stream()
        .map(
            row ->
                "%s %s %s"
                    .formatted(
                        row.withObjectProperty("metric").without("life"),
                        row.path("timestamps"),
                        row.path("values")))
        .sorted()
        .toList();
  }
}
