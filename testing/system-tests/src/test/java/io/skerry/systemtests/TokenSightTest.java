package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A token learns nothing that its kind and its db do not allow. */
class TokenSightTest {
  private static final String ROOT = "r".repeat(16);
  private static final String GRID = "g".repeat(16);
  private static final String WRITER = "w".repeat(16);
  private static final String WEST = "s".repeat(16);

  private static LocalCluster cluster;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    Path tokens =
        Files.writeString(
            dir.resolve("tokens"),
            "admin %s\nadmin %s db=grid\nwrite %s\nadmin %s db=grid/west\n"
                .formatted(ROOT, GRID, WRITER, WEST));
    cluster =
        LocalCluster.start(
            dir,
            "--small --storage 1 --controllers 1 --regions 1 --tokens-file %s --token %s"
                .formatted(tokens, ROOT));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aWriterCannotWriteToRolledUpTimesAsARestoreDoes() throws Exception {
    assertThat(post(WRITER, null, "/api/v1/import", "").statusCode()).isEqualTo(204);
    assertThat(post(WRITER, null, "/api/v1/import/restore", "").statusCode()).isEqualTo(403);
  }

  @Test
  void showDatabasesCannotBeMadeToTellOfSeries() throws IOException {
    String show = "/query?q=SHOW+DATABASES&db=any&epoch=ms&";
    assertThat(as(WRITER).get(show).toString()).contains("databases");
    for (String narrowing :
        List.of(
            "match=m",
            "match%5B%5D=m",
            "extra_filters=m",
            "extra_filters%5B%5D=m",
            "extra_label=a=b",
            "extra_label=&extra_label=a=b",
            "start=1",
            "end=1")) {
      assertThatThrownBy(() -> as(WRITER).get(show + narrowing), narrowing)
          .hasMessageContaining("bad_data");
    }
  }

  @Test
  void onlyATokenThatMayReadLearnsOfOtherDbs() throws Exception {
    assertThat(post(ROOT, "hospital", "/write", "listed v=1 1").statusCode()).isEqualTo(204);
    assertThat(as(ROOT).get("/query?q=SHOW+DATABASES").toString()).contains("hospital");
    assertThat(as(WRITER).get("/query?q=SHOW+DATABASES").toString())
        .contains("databases")
        .doesNotContain("hospital");
  }

  @Test
  void aDbsTokenSeesItsOwnPurgedDeletesAndNoOthers() throws IOException {
    delete(ROOT, "start=1&extra_label=db=staff");
    delete(GRID, "start=2");
    delete(ROOT, "start=3");
    delete(ROOT, "start=4&extra_filters=" + StoreClient.escape("{db!='grid'}"));
    delete(ROOT, "start=5&extra_label=db=staff&extra_label=db=grid");
    assertThat(as(GRID).get("/admin/deletes")).hasSize(1);
    as(ROOT).open("POST", "/api/v1/admin/tsdb/clean_tombstones").close();

    assertThat(as(ROOT).get("/admin/deletes")).hasSize(5);
    assertThat(as(GRID).get("/admin/deletes"))
        .singleElement()
        .asString()
        .contains("purged", "1970-01-01T00:00:02Z");
  }

  @Test
  void statsTellNothingOfOtherDbs() throws Exception {
    post(GRID, null, "/write?precision=s", "counted,who=grid v=1 1");
    post(ROOT, "other", "/write?precision=s", "counted,who=other v=1 1");
    String query = "/api/v1/query?stats=all&time=1&query=counted_v%7Bwho='other'%7D";
    assertThat(post(ROOT, null, query, "").body()).contains("regions", "samples");
    for (var answer : List.of(post(GRID, null, query, ""), post(ROOT, "grid", query, ""))) {
      assertThat(answer.body()).contains("timings").doesNotContain("regions", "samples", "Steps");
    }
  }

  @Test
  void aTokenSeesOnlyItsOwnTopQueries() throws Exception {
    String top = "/api/v1/status/top_queries?topN=1000";
    post(GRID, null, "/api/v1/query?query=of_grid", "");
    post(ROOT, "a", "/api/v1/query?query=of_a", "");
    post(ROOT, null, "/api/v1/query?query=of_root", "");
    Await.until(
        "operators see all three",
        () -> {
          String all = post(ROOT, null, "/admin/queries/top?topN=1000", "").body();
          return List.of("of_grid", "of_a", "of_root").stream().allMatch(all::contains);
        });

    assertThat(post(GRID, null, top, "").body())
        .contains("of_grid")
        .doesNotContain("of_a", "of_root");
    assertThat(post(ROOT, "a", top, "").body())
        .contains("of_a")
        .doesNotContain("of_grid", "of_root");
    assertThat(post(ROOT, null, top, "").body())
        .contains("of_a", "of_root")
        .doesNotContain("of_grid");
    assertThat(post(WRITER, null, top, "").statusCode()).isEqualTo(403);
    assertThat(post(GRID, null, "/admin/queries/top", "").statusCode()).isEqualTo(403);
  }

  @Test
  void cachedResultsAreOfTheAskersDbAndHoldEveryWrite() throws Exception {
    String sum = "/api/v1/query_range?start=1&end=2&step=1&query=sum(cached_v)&lookback_delta=9d";
    post(GRID, null, "/write?precision=s", "cached v=10 1");
    post(WEST, null, "/write?precision=s", "cached v=20 1");
    post(ROOT, "c", "/write?precision=s", "cached v=0 1");
    double hits = cachedSteps();
    for (int round = 0; round < 2; round++) {
      assertThat(post(ROOT, null, sum, "").body()).contains("[[1,\"30\"],[2,\"30\"]]");
      assertThat(post(GRID, null, sum, "").body()).contains("[[1,\"10\"],[2,\"10\"]]");
      assertThat(post(WEST, null, sum, "").body()).contains("[[1,\"20\"],[2,\"20\"]]");
      assertThat(post(ROOT, "c", sum, "").body()).contains("[[1,\"0\"],[2,\"0\"]]");
      assertThat(cachedSteps()).isEqualTo(hits + 8 * round);
    }

    assertThat(post(GRID, null, sum + "&nocache=1", "").body()).contains("\"10\"");
    try (HttpClient http = HttpClient.newHttpClient()) {
      var request =
          HttpRequest.newBuilder(cluster.url().resolve(sum))
              .headers("Authorization", "Bearer " + GRID, "Cache-Control", "max-age=0, No-Store");
      assertThat(http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body())
          .contains("\"10\"");
    }
    assertThat(cachedSteps()).isEqualTo(hits + 8);

    post(GRID, null, "/write?precision=s", "cached v=11 2");
    assertThat(post(ROOT, null, sum, "").body()).contains("[[1,\"30\"],[2,\"31\"]]");
    assertThat(cachedSteps()).isEqualTo(hits + 9);
  }

  private static double cachedSteps() throws Exception {
    try (var metrics =
        new StoreClient(List.of(cluster.nodes("storage").getFirst().url()), ROOT)
            .open("GET", "/metrics")) {
      return new String(metrics.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.contains("result_cache_steps_total{result=\"hit"))
          .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
          .sum();
    }
  }

  @Test
  void aDbWithASlashHasPoliciesLikeAnyOther() throws Exception {
    asWest("/write?db=grid/west", "west v=1 1");
    asWest("/write?db=grid/west&rp=week", "west v=1 1");
    String all = "{\"start\":\"1970-01-01T00:00:00Z\",\"stop\":\"1971-01-01T00:00:00Z\"}";
    for (String policy : List.of("week", "autogen")) {
      assertThat(asWest("/api/v2/delete?dry_run=true&bucket=grid/west/" + policy, all))
          .contains("\"points\":1");
    }
    asWest("/api/v2/write?bucket=grid/west/week", "west v=1 2");
    assertThat(asWest("/api/v2/delete?dry_run=true&bucket=grid/west/week", all))
        .contains("\"points\":2");
  }

  @Test
  void aTenantIsADbAndNeverWidensAToken() throws Exception {
    String export = "/api/v1/export?match=tenant_v";
    assertThat(post(WRITER, "a", "/write", "tenant v=1 1").statusCode()).isEqualTo(204);
    assertThat(post(WRITER, "b", "/write", "tenant v=2 1").statusCode()).isEqualTo(204);
    assertThat(post(ROOT, null, export, "").body().lines()).hasSize(2);
    assertThat(post(ROOT, "", export, "").statusCode()).isEqualTo(400);
    assertThat(post(GRID, "", export, "").statusCode()).isEqualTo(200);
    assertThat(post(ROOT, "a", export, "").body().lines())
        .singleElement()
        .asString()
        .contains("\"db\":\"a\"", "[1]");
    String count = "/api/v1/admin/tsdb/delete_series?dry_run=true&match=tenant_v";
    assertThat(post(ROOT, "b", count, "").body()).contains("\"points\":1");

    assertThat(post(GRID, "a", export, "").statusCode()).isEqualTo(403);
    assertThat(post(GRID, "grid", export, "").statusCode()).isEqualTo(200);
    assertThat(post(WRITER, "a", "/write?db=b", "tenant v=3 1").statusCode()).isEqualTo(400);
    assertThat(post(ROOT, "a|b", export, "").statusCode()).isEqualTo(400);
    assertThat(post(ROOT, "", count, "").statusCode()).isEqualTo(400);
    assertThat(post(ROOT, "a", "/admin/flush", "").statusCode()).isEqualTo(400);
  }

  @Test
  void anInfluxDeleteOfANameWithTwoSpellingsIsRefused() throws Exception {
    post(WRITER, "spelled", "/write", "a_b c=1 1\na b_c=2 1");
    String body =
        "{'start':'1970-01-01T00:00:00Z','stop':'1971-01-01T00:00:00Z','predicate':'_measurement=a"
            + " AND _field=b_c'}";
    var answer = post(ROOT, null, "/api/v2/delete?db=spelled", body.replace('\'', '"'));
    assertThat(answer.statusCode()).isEqualTo(400);
    assertThat(answer.body()).contains("a_b_c::a");
  }

  @Test
  void anInfluxDeleteNeverTakesAnotherSpellingUnderOtherTags() throws Exception {
    post(WRITER, "apart", "/write", "x_y,at=meant z=1 1\nx,at=other y_z=2 1");
    String line =
        "{'metric':{'__name__':'x_y_z','at':'other','by':'import'},'values':[3],'timestamps':[1]}";
    post(WRITER, "apart", "/api/v1/import", line.replace('\'', '"'));
    String delete = "/api/v2/delete?db=apart";
    String body =
        """
        {"start":"1970-01-01T00:00:00Z","stop":"1971-01-01T00:00:00Z",
         "predicate":"_measurement=x_y AND _field=z%s"}
        """;
    var answer = post(ROOT, null, delete, body.formatted(""));
    assertThat(answer.statusCode()).isEqualTo(400);
    assertThat(answer.body())
        .contains("at=\\\"other\\\", db", "by=\\\"import")
        .doesNotContain("at=\\\"meant");
    assertThat(post(ROOT, null, delete + "&dry_run=true", body.formatted(" AND at!=other")).body())
        .contains("\"points\":1");
  }

  private static String asWest(String target, String body) throws Exception {
    HttpResponse<String> answer = post(WEST, null, target, body);
    assertThat(answer.statusCode()).as(answer.body()).isIn(200, 204);
    return answer.body();
  }

  private static HttpResponse<String> post(String token, String tenant, String target, String body)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(cluster.url().resolve(target))
            .header("Authorization", "Bearer " + token)
            .POST(HttpRequest.BodyPublishers.ofString(body));
    if (tenant != null) {
      request.header("X-Scope-OrgID", tenant);
    }
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  private static void delete(String token, String parameters) throws IOException {
    as(token).open("POST", "/api/v1/admin/tsdb/delete_series?match=m&" + parameters).close();
  }

  private static StoreClient as(String token) {
    return new StoreClient(cluster.client().urls(), token);
  }
}
