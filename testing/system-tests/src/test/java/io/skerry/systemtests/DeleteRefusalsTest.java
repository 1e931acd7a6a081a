package io.skerry.systemtests;

import static io.skerry.bench.store.StoreClient.escape;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.bench.check.ExportReader;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A delete that could take more or less than it seems to is refused, with a remedy that works. */
class DeleteRefusalsTest {
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final Pattern RANGE = Pattern.compile("from (\\S+Z) to (\\S+Z)");

  @SuppressWarnings("TimeInStaticInitializer") // Retention goes by the real clock.
  private static final Instant OLD =
      Instant.now().truncatedTo(ChronoUnit.DAYS).minus(Duration.ofDays(100));

  private static final int MINUTES = 12 * 60;

  @TempDir private static Path dir;
  private static LocalCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = LocalCluster.start(dir, "--small --storage 2 --regions 2");
    write(
        IntStream.rangeClosed(1, MINUTES)
            .mapToObj(
                minute ->
                    "rolled,site=a v=1 %1$d\nrolled,site=b v=1 %1$d\nraw,site=c v=1 %1$d"
                        .formatted(at(minute).getEpochSecond() * 1_000_000_000))
            .collect(Collectors.joining("\n")));
    cluster.client().post("/admin/flush");
    cluster
        .client()
        .post("/admin/retention?period=30d&rollup=1h:2y&grace=1s&confirm=true&match=rolled_v");
    Await.until("it is rolled up", () -> values("rolled_v").size() == 2 * MINUTES / 60);
  }

  @AfterAll
  static void stop() {
    cluster.close();
    HTTP.close();
  }

  @Test
  void aRepeatWithoutAnIdTakesNothingAndSucceedsOnlyIfNothingIsLeft() throws Exception {
    write("again v=1");
    assertThat(delete("again_v", "").statusCode()).isEqualTo(204);
    int lines = audit().size();
    assertThat(delete("again_v", "").statusCode()).isEqualTo(204);
    assertThat(audit()).hasSize(lines + 1);
    assertThat(audit().get(0).path("match").toString()).contains("again_v");

    write("again v=2");
    cluster.activeController().kill();
    Await.until("a takeover", () -> delete("again_v", "").statusCode() != 503);
    HttpResponse<String> repeat = delete("again_v", "");
    assertThat(repeat.statusCode()).isEqualTo(409);
    assertThat(repeat.body()).contains("has already run, at", "request_id");
    assertThat(values("again_v")).containsExactly(2L);
    assertThat(audit()).hasSize(lines + 1);

    assertThat(skerry("--match=again_v")).contains("runs again with --request-id");
    assertThat(values("again_v")).isEmpty();
  }

  @Test
  void aLateCopyOfTheCommandsSecondRunTakesNothing() throws Exception {
    write("held v=1");
    skerry("--match=held_v");
    for (boolean isTakenMeanwhile : List.of(false, true)) {
      write("held v=2");
      Matcher offered = Pattern.compile("follows:\\d+").matcher(delete("held_v", "").body());
      assertThat(offered.find()).isTrue();
      if (isTakenMeanwhile) {
        skerry("--match={__name__=~'held_.'}");
      }
      skerry("--match=held_v");
      write("held v=3");
      assertThat(delete("held_v", "&request_id=" + offered.group()).statusCode())
          .isEqualTo(isTakenMeanwhile ? 409 : 204);
      assertThat(values("held_v")).containsExactly(3L);
    }
  }

  @Test
  void soDoesAnInfluxDbDelete() throws Exception {
    String body = "{\"start\":\"1970-01-01T00:00:00Z\",\"stop\":\"2100-01-01T00:00:00Z\"}";
    write("influx,db=twice v=1");
    assertThat(post("/api/v2/delete?bucket=twice", body).statusCode()).isEqualTo(204);
    assertThat(post("/api/v2/delete?bucket=twice", body).statusCode()).isEqualTo(204);
    write("influx,db=twice v=2");
    assertThat(post("/api/v2/delete?bucket=twice", body).statusCode()).isEqualTo(409);
    assertThat(values("influx_v")).containsExactly(2L);
    assertThat(post("/api/v2/delete?bucket=twice&request_id=2", body).statusCode()).isEqualTo(204);
    assertThat(values("influx_v")).isEmpty();
  }

  @Test
  void aNameWithASecondSpellingIsRefusedUnlessTheSelectorSaysWhich() throws Exception {
    for (String site : List.of("a", "b", "c")) {
      write("grid_power,site=%1$s max=1\ngrid,site=%1$s power_max=2".formatted(site));
    }
    write("grid_power,site=alone max=3");
    for (String selector :
        List.of(
            "grid_power_max", "{__name__=~'.*_max'}", "{site='a',__name__!='grid_power_max'}")) {
      for (String options : List.of("", "&dry_run=true")) {
        HttpResponse<String> answer = delete(selector, options);
        assertThat(answer.statusCode()).as(selector).isEqualTo(400);
        assertThat(answer.body()).contains("grid_power_max and grid_power_max::grid");
      }
    }
    assertThat(delete("grid_power_max", "&end=1000").statusCode()).isEqualTo(204);
    assertThat(delete("grid_power_max{site='alone'}", "").statusCode()).isEqualTo(204);
    assertThat(values("{__name__=~'grid.+'}")).containsExactly(1L, 1L, 1L, 2L, 2L, 2L);

    skerry("--match={site='a',__name__=~'grid_power_max(::.+)?'}");
    skerry("--match={site='b',__name__='grid_power_max',__name__!~'.+::.+'}");
    skerry("--match=grid_power_max{site='c'}", "--match=grid_power_max::grid{site='c'}");
    assertThat(values("{__name__=~'grid.+'}")).containsExactly(2L);
  }

  @Test
  void aRangeThatCutsABucketIsRefusedByEveryRoute() throws Exception {
    String body = "{\"start\":\"%s\",\"stop\":\"%s\"}".formatted(at(70), at(250));
    write("unrelated v=1");
    assertThatThrownBy(
            () -> skerry("--match=rolled_v{site='a'}", "--start=" + at(70), "--end=" + at(250)))
        .hasMessageContainingAll(
            "rolled_v",
            "from %s to %s".formatted(at(60).plusMillis(1), at(300).plusNanos(999_999)),
            "from %s to %s".formatted(at(120).plusMillis(1), at(240).plusNanos(999_999)));
    assertThat(delete("{site='a'}", range(at(70), at(250))).statusCode()).isEqualTo(400);
    assertThat(post("/api/v2/delete?bucket=none", body).statusCode()).isEqualTo(204);
    assertThat(readings("a")).isEqualTo(MINUTES);

    skerry("--match=rolled_v{site='a'}", "--start=" + at(60).plusMillis(1), "--end=" + at(120));
    assertThat(readings("a")).as("an end on the hour is whole").isEqualTo(MINUTES - 60);
    assertThat(delete("{site='c'}", range(at(70), at(71))).statusCode()).isEqualTo(204);
    assertThat(values("raw_v")).as("the series with no rollups").hasSize(MINUTES - 2);
  }

  /** Whatever is accepted takes exactly the readings in its range, across moves and a split. */
  @Test
  void noDeleteOfRolledUpTimeTakesAReadingOutsideItsRange() throws Exception {
    var random = new Random(1);
    var left = new TreeSet<Instant>();
    IntStream.rangeClosed(1, MINUTES).forEach(minute -> left.add(at(minute)));
    int refusals = 0;
    for (int round = 0; round < 12; round++) {
      if (round == 4) {
        cluster.client().post("/admin/regions/0/split");
      } else if (round % 4 == 2) {
        cluster.client().post("/admin/regions/1/move");
      }
      Instant start = at(30 * random.nextInt(MINUTES / 30)).plusMillis(random.nextInt(2));
      Instant end = start.plus(Duration.ofMinutes(30L * random.nextInt(1, 4))).minusMillis(1);
      HttpResponse<String> answer = delete("rolled_v{site='b'}", range(start, end));
      if (answer.statusCode() == 400) {
        refusals++;
        assertThat(readings("b")).isEqualTo(left.size());
        Matcher named = RANGE.matcher(answer.body());
        assertThat(named.results().toList().getLast())
            .satisfies(
                remedy -> {
                  Instant from = Instant.parse(remedy.group(1));
                  Instant to = Instant.parse(remedy.group(2));
                  assertThat(delete("rolled_v{site='b'}", range(from, to)).statusCode())
                      .isEqualTo(204);
                  left.subSet(from, true, to, true).clear();
                });
      } else {
        assertThat(answer.statusCode()).isEqualTo(204);
        left.subSet(start, true, end, true).clear();
      }
      assertThat(readings("b")).as("after %s to %s", start, end).isEqualTo(left.size());
    }
    assertThat(refusals).isBetween(1, 11);
  }

  private static Instant at(int minute) {
    return OLD.plus(Duration.ofMinutes(minute));
  }

  private static String range(Instant start, Instant end) {
    return "&precision=ns&start=" + start + "&end=" + end;
  }

  private static int readings(String site) throws IOException {
    String query = escape("sum_over_time(rolled_v{site='" + site + "'}[1d])");
    JsonNode answer = cluster.client().get("/api/v1/query?query=" + query + "&time=" + at(24 * 60));
    return Integer.parseInt(answer.at("/data/result/0/value/1").asString("0"));
  }

  private static JsonNode audit() throws IOException {
    return cluster.client().get("/admin/deletes/audit");
  }

  private static void write(String lines) throws Exception {
    Await.until("a write", () -> cluster.write(lines).statusCode() == 204);
  }

  private static HttpResponse<String> delete(String selector, String more)
      throws IOException, InterruptedException {
    return post("/api/v1/admin/tsdb/delete_series?match=" + escape(selector) + more, "");
  }

  private static HttpResponse<String> post(String target, String body)
      throws IOException, InterruptedException {
    return HTTP.send(
        HttpRequest.newBuilder(cluster.url().resolve(target))
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static String skerry(String... options) throws Exception {
    var command =
        new ArrayList<>(List.of(Programs.skerry(), "delete", "--yes", "--url=" + cluster.url()));
    command.addAll(List.of(options));
    return Programs.run(command.toArray(String[]::new));
  }

  /** Sorted. */
  private static List<Long> values(String selector) throws IOException {
    List<Long> values = new ArrayList<>();
    try (ExportReader export = cluster.export(selector)) {
      while (export.next()) {
        for (int index = 0; index < export.size(); index++) {
          values.add((long) export.value(index));
        }
      }
    }
    return values.stream().sorted().toList();
  }
}
