package io.skerry.systemtests;

import static io.skerry.bench.store.StoreClient.escape;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.influxdb.client.InfluxDBClient;
import com.influxdb.client.InfluxDBClientFactory;
import io.skerry.bench.check.ExportReader;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A removal takes what was asked and no more, and says so truly beforehand. Each test has a db of
 * its own, and tells its points apart by their values.
 */
class RemovalScopeTest {
  private static final String DELETE_SERIES = "/api/v1/admin/tsdb/delete_series?";
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  @TempDir private static Path dir;
  private static LocalCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = LocalCluster.start(dir, "--small --storage 2 --controllers 1 --regions 4");
  }

  @AfterAll
  static void stop() {
    cluster.close();
    HTTP.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        DELETE_SERIES + "match=kept_v&stop=1",
        DELETE_SERIES + "match=kept_v&db=other",
        DELETE_SERIES + "match=kept_v&dry_run",
        DELETE_SERIES + "match=kept_v&dryrun=true",
        DELETE_SERIES + "match=kept_v&end=",
        DELETE_SERIES + "match=kept_v&extra_label=customer=",
        "/api/v1/admin/tsdb/clean_tombstones?dry_run=true",
        "/api/v2/delete?bucket=kept&predicate=a%3Db",
        "/api/v2/delete?bucket=kept&bucketID=0123",
        "/api/v2/delete?bucket=kept&db=other",
        "/api/v2/delete?bucket=kept&extra_label=db=other",
        "/api/v2/delete?bucket=kept/raw&rp=daily",
        "/admin/retention?period=100y&selector=other_v&confirm=true",
        "/admin/nodes/nobody/forget?dry_run=true"
      })
  void aParameterThatCannotBeHonouredIsRefused(String target) throws Exception {
    write("db=kept", "kept v=1 5000000000");
    assertThat(post(target, target.contains("v2") ? body("") : "").statusCode()).isEqualTo(400);
    assertThat(values("{db='kept'}")).containsExactly(1L);
  }

  @Test
  void aDryRunCountsAndRemovesNothing() throws Exception {
    write("db=dry", "m,c=x v=1 1", "m,c=x v=9 2", "m,c=y v=3,s=\"text\" 1", "m,c=gone v=4 1");
    cluster.client().post("/admin/flush");
    write("db=dry", "m,c=x v=2 2", "m,c=late v=5 9000000000");
    assertThat(influx("bucket=dry", "c=gone").statusCode()).isEqualTo(204);
    int deletes = cluster.client().get("/admin/deletes").size();

    String overlapping = "match=" + escape("{db='dry'}") + "&match=" + escape("m_v{db='dry'}");
    assertCount(post(DELETE_SERIES + overlapping + "&end=5&dry_run=true", ""), 3, 4);
    assertCount(influx("bucket=dry&dry_run=true", "c=x"), 1, 2);
    assertCount(influx("bucket=dry&dry_run=true", "_measurement=no_such"), 0, 0);
    assertThat(skerry("delete", "--dry-run", "--yes", "--match={db='dry',c='x'}"))
        .contains("2 points of 1 series");
    assertThat(cluster.client().get("/admin/deletes")).hasSize(deletes);
    assertThat(values("m_v{db='dry'}")).containsExactly(1L, 2L, 3L, 5L);
  }

  @Test
  void thePromptTellsASelectorFromItsOpposite() throws Exception {
    write("db=ask", "m,c=x v=1 1", "m,c=y v=2 1", "m,c=y v=3 2", "m v=4 1");
    assertThatThrownBy(() -> skerry("delete", "--match={db='ask',c='x'}"))
        .hasMessageContainingAll("1 point of 1 series", "--yes");
    assertThatThrownBy(() -> skerry("delete", "--match={db='ask',c!='x'}"))
        .hasMessageContaining("3 points of 2 series");
  }

  @Test
  void anAbsentTagNeverMatches() throws Exception {
    write("db=tags", "m,customer=a v=1 1", "m,customer=b v=2 1", "m v=3 1");
    assertThat(influx("bucket=tags", "customer=\"\"").statusCode()).isEqualTo(204);
    assertThat(influx("bucket=tags", "custmer!=\"a\"").statusCode()).isEqualTo(204);
    assertThat(values("{db='tags'}")).containsExactly(1L, 2L, 3L);
    assertThat(influx("bucket=tags", "customer!=\"a\"").statusCode()).isEqualTo(204);
    assertThat(values("{db='tags'}")).containsExactly(1L, 3L);
  }

  @Test
  void halfASurrogatePairSparesNothingAndIsRefused() throws Exception {
    write("db=half", "m,site=Zürich v=1 1");
    String body = body("site!=\"Z#rich\"").replace("#", "\\udcfc");
    assertThat(post("/api/v2/delete?bucket=half", body).body()).contains("not valid UTF-8");
    String selector = escape("{db='half',site!='Z\\udcfcrich'}");
    assertThat(post(DELETE_SERIES + "match=" + selector, "").statusCode()).isEqualTo(400);
    assertThat(values("{db='half'}")).containsExactly(1L);
  }

  @Test
  void aTagNamedDbIsNotTheBucket() throws Exception {
    write("bucket=pg", "m,db=orders v=1 1", "m v=2 1");
    assertThat(influx("bucket=pg", "db=\"pg\"").statusCode()).isEqualTo(400);
    assertThat(influx("bucket=pg", "db=\"orders\"").statusCode()).isEqualTo(204);
    assertThat(values("{db='pg'}")).containsExactly(2L);
  }

  @Test
  void aMeasurementOrFieldTakesNoOtherWithIt() throws Exception {
    write("db=names", "net drops=1 1", "net_response time=2 1", "m power=3,reactive_power=4 1");
    try (InfluxDBClient client = InfluxDBClientFactory.create(cluster.url().toString())) {
      var epoch = OffsetDateTime.parse("1970-01-01T00:00:00Z");
      assertThatThrownBy(
              () ->
                  client
                      .getDeleteApi()
                      .delete(epoch, epoch.plusDays(1), "_measurement=\"net\"", "names", "any"))
          .hasMessageContaining("net_response_time");
    }
    HttpResponse<String> refusal = influx("bucket=names", "_field=\"power\"");
    assertThat(refusal.statusCode()).isEqualTo(400);
    assertThat(refusal.body()).contains("m_reactive_power");
    assertThat(values("{db='names'}")).containsExactly(1L, 2L, 3L, 4L);

    assertThat(influx("bucket=names", "_measurement=m AND _field=power").statusCode())
        .isEqualTo(204);
    assertThat(influx("bucket=names", "_field=drops").statusCode()).isEqualTo(204);
    assertThat(values("{db='names'}")).containsExactly(2L, 4L);
  }

  @Test
  void aNameWithNoPointInTheRangeIsNoObstacle() throws Exception {
    write("db=gap", "net drops=1 1", "net_response time=2 -1", "net_response time=3 99000000000");
    cluster.client().post("/admin/flush");
    assertThat(influx("bucket=gap", "_measurement=net").statusCode()).isEqualTo(204);
    assertThat(values("{db='gap'}")).containsExactly(2L, 3L);
  }

  @Test
  void expiredPointsMakeADeleteAmbiguousToo() throws Exception {
    write("db=grace", "m,c=in a_b=1 1", "m,c=around a_b=2 -1", "m,c=around a_b=3 90000000000");
    rule("period=7d&match=" + escape("{db='grace'}"));
    assertThat(influx("bucket=grace", "_measurement=m AND c=in").body())
        .contains("nothing was deleted", "m_a_b");
    assertThat(influx("bucket=grace", "_measurement=m AND c=around").statusCode()).isEqualTo(204);
    rule("remove=true&match=" + escape("{db='grace'}"));
  }

  @Test
  void aDeleteTakesOneRetentionPolicy() throws Exception {
    write("db=grid", "m v=1 1");
    write("db=grid&rp=raw", "m v=2 1");
    write("db=grid&rp=daily", "m v=3 1");
    write("db=grid&rp=yearly", "m v=4 1");
    assertThat(influx("bucket=grid&rp=raw", "").statusCode()).isEqualTo(204);
    assertThat(values("{db='grid'}")).containsExactly(1L, 3L, 4L);
    assertThat(influx("bucket=grid/daily", "").statusCode()).isEqualTo(204);
    assertThat(values("{db='grid'}")).containsExactly(1L, 4L);
    assertThat(influx("bucket=grid", "").body()).contains("nothing was deleted", "yearly");
    assertThat(influx("bucket=grid/autogen", "").statusCode()).isEqualTo(204);
    assertThat(values("{db='grid'}")).containsExactly(4L);
  }

  @Test
  void aWriteSplitsItsBucketAndADeleteTakesNoDbOfTheUnsplitName() throws Exception {
    write("bucket=split/raw", "m v=1 1");
    write("bucket=split/autogen", "m v=2 1");
    write("bucket=split/", "m v=3 2");
    write("db=split/raw", "m v=4 1");
    assertThat(values("{db='split',rp='raw'}")).containsExactly(1L);
    assertThat(values("{db='split',rp=''}")).containsExactly(2L, 3L);
    assertThat(post("/api/v2/write?bucket=/raw", "m v=1 1").statusCode()).isEqualTo(400);
    write("db=split/raw&rp=week", "m v=5 1");
    assertThat(influx("bucket=split/raw", "").body()).contains("nothing was deleted", "split/raw");
    assertThat(values("{db=~'split.*'}")).containsExactly(1L, 2L, 3L, 4L, 5L);
    assertThat(influx("db=split&rp=raw", "").statusCode()).isEqualTo(204);
    for (String bucket : List.of("split/raw", "split/raw/week", "split/raw/autogen")) {
      assertThat(influx("bucket=" + bucket, "").statusCode()).isEqualTo(400);
    }
    assertThat(values("{db=~'split.*'}")).containsExactly(2L, 3L, 4L, 5L);
    assertThat(influx("db=split/raw&rp=week", "").statusCode()).isEqualTo(204);
    assertThat(influx("db=split/raw", "").statusCode()).isEqualTo(204);
    assertThat(influx("bucket=split/raw", "").statusCode()).isEqualTo(204);
    assertThat(values("{db=~'split.*'}")).containsExactly(2L, 3L);
  }

  @Test
  void aBoundIsAsExactAsItIsWritten() throws Exception {
    write(
        "db=instant",
        IntStream.range(0, 7)
            .mapToObj(nano -> "m v=%d %d".formatted(nano, 1_000_000_000 + nano))
            .toArray(String[]::new));
    String instant = "1970-01-01T00:00:01.000000001Z";
    skerry("delete", "--yes", "--match={db='instant'}", "--start", instant, "--end", instant);
    assertThat(values("{db='instant'}")).containsExactly(0L, 2L, 3L, 4L, 5L, 6L);
    String call = DELETE_SERIES + "match=" + escape("{db='instant'}");
    post(call + "&end=1970-01-01T00:00:01.000000000Z", "");
    post(call + "&start=1.000000003&end=1.000000003", "");
    assertThat(values("{db='instant'}")).containsExactly(2L, 4L, 5L, 6L);
    post(call + "&start=1.000&end=1.000", "");
    assertThat(values("{db='instant'}")).isEmpty();
  }

  @Test
  void theCommandsTakeFiveHundredSelectors() throws Exception {
    write("db=many", "m,customer=c0 v=1 1", "m,customer=c499 v=2 1", "m,customer=c500 v=3 1");
    List<String> selectors =
        IntStream.range(0, 500)
            .mapToObj("--match={db=\"many\",customer=\"c%d\"}"::formatted)
            .toList();
    assertThat(skerry(selectors, "export")).contains("c499").doesNotContain("c500");
    assertThat(skerry(selectors, "delete", "--yes")).contains("2 points of 2 series");
    assertThat(values("{db='many'}")).containsExactly(3L);
  }

  @Test
  void removingARulePreviewsWhatAShorterOneThenTakes() throws Exception {
    for (String tags : List.of("kind=pmu,hold=legal", "hold=legal", "kind=pmu,hold=court")) {
      write(
          "db=rules&precision=s",
          IntStream.of(1, 20, 30)
              .mapToObj(days -> "m,%s v=%d %d".formatted(tags, days, secondsAgo(days)))
              .toArray(String[]::new));
    }
    rule("period=10y&match=" + escape("{hold='legal'}"));
    rule("period=5y&match=" + escape("{hold='court'}"));
    rule("period=7d&match=" + escape("{kind='pmu'}"));
    assertThatThrownBy(() -> skerry("retention", "--remove", "--match={hold='legal'}"))
        .hasMessageContainingAll("kind=\"pmu\"", "2 points of 1 series", "--yes");
    assertThat(values("{db='rules'}")).hasSize(9);
    rule("remove=true&match=" + escape("{hold='legal'}"));
    assertThat(values("{db='rules'}")).hasSize(7);
  }

  @Test
  void removingARuleThatIsNotThereFails() throws Exception {
    rule("period=20y&match=" + escape("{kept='long'}"));
    assertThatThrownBy(() -> skerry("retention", "--remove", "--yes", "--match={kept='lng'}"))
        .hasMessageContaining("no rule {kept=\"lng\"}");
    String call = "/admin/retention?confirm=true&remove=true&match=";
    assertThat(post(call + escape("{kept='lng'}"), "").statusCode()).isEqualTo(404);
    assertThat(post(call + escape("{kept='long'}"), "").statusCode()).isEqualTo(200);
  }

  @Test
  void aRetentionRuleInAFormIsNotTakenForTheDefault() throws Exception {
    JsonNode view =
        JsonMapper.shared()
            .readTree(post("/admin/retention?period=1d&dry_run=true", "match=formed_v").body());
    assertThat(view.path("period").asString()).isEqualTo("forever");
    assertThat(view.path("rules").toString()).contains("formed_v");
  }

  private static long secondsAgo(int days) {
    return Instant.now().minus(Duration.ofDays(days)).getEpochSecond();
  }

  private static void rule(String change) throws IOException {
    cluster.client().post("/admin/retention?confirm=true&" + change);
  }

  private static void assertCount(HttpResponse<String> answer, long series, long points) {
    assertThat(answer.statusCode()).isEqualTo(200);
    JsonNode count = JsonMapper.shared().readTree(answer.body());
    assertThat(List.of(count.path("series").asLong(-1), count.path("points").asLong(-1)))
        .containsExactly(series, points);
  }

  private static void write(String parameters, String... lines) throws Exception {
    String query = parameters.contains("precision") ? parameters : parameters + "&precision=ns";
    assertThat(post("/api/v2/write?" + query, String.join("\n", lines)).statusCode())
        .isEqualTo(204);
  }

  private static HttpResponse<String> influx(String parameters, String predicate) throws Exception {
    return post("/api/v2/delete?" + parameters, body(predicate));
  }

  private static String body(String predicate) {
    return JsonMapper.shared()
        .writeValueAsString(
            Map.of(
                "start",
                "1970-01-01T00:00:00Z",
                "stop",
                "1970-01-01T00:01:00Z",
                "predicate",
                predicate));
  }

  private static HttpResponse<String> post(String target, String body) throws Exception {
    return HTTP.send(
        HttpRequest.newBuilder(cluster.url().resolve(target))
            .header("Content-Type", "application/x-www-form-urlencoded")
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static String skerry(String... arguments) throws Exception {
    return skerry(List.of(), arguments);
  }

  private static String skerry(List<String> last, String... arguments) throws Exception {
    return Programs.run(
        Stream.of(
                List.of(Programs.skerry()),
                List.of(arguments),
                last,
                List.of("--url=" + cluster.url()))
            .flatMap(List::stream)
            .toArray(String[]::new));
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
