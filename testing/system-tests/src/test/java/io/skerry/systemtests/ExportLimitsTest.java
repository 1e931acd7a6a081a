package io.skerry.systemtests;

import static io.skerry.systemtests.DuckDb.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An export reads its options as meant, and ends whole or says why not. */
class ExportLimitsTest {
  private static final String ZONE = "Europe/Berlin";

  @TempDir private static Path dir;
  private static LocalCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    String options = "--storage 1 --controllers 1 --regions 1 --query-memory 32MiB";
    cluster = LocalCluster.start(dir.resolve("cluster"), options);
    String line = "meter,meter=7 kwh=7 1772319600000000000";
    Await.until("it is stored", () -> cluster.write(line).statusCode() == 204);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void boundsMayBeInTheUnitsOfItsRows() throws Exception {
    long millis = LocalDate.of(2026, 3, 1).atStartOfDay(ZoneId.of(ZONE)).toEpochSecond() * 1000;
    for (String bound : List.of("" + millis / 1000, "" + millis, millis + "000000")) {
      String[] once = {"--step=15m", "--start=" + bound, "--end=" + bound};
      assertThat(export("once.csv", once, "--query=meter_kwh{meter='7'}"))
          .content()
          .contains(millis + ",7");
    }
  }

  @Test
  void aLookbackThatIsSetForInitIsNotTheExports() throws Exception {
    Path config = Files.writeString(dir.resolve("conf"), "lookback = 1m");
    String[] late = {"--step=1m", "--start=2026-02-28T23:03:00Z", "--end=2026-02-28T23:03:00Z"};
    assertThat(export("late.csv", late, "--config=" + config, "--query=meter_kwh{meter='7'}"))
        .content()
        .hasLineCount(2);
  }

  @Test
  void selectorsAreChargedBeforeTheyAreParsed() throws Exception {
    String selector = "meter_kwh{meter!~'" + "[a-z]".repeat(10_000) + "'}";
    assertOutgrows("labels", ("match[]=" + selector + "&").repeat(18));
    // It is malformed, which only the parser could have found.
    String query = "query=" + (selector + " or ").repeat(18);
    assertOutgrows("format_query", query);
    assertOutgrows("parse_query", query);
  }

  private static void assertOutgrows(String endpoint, String form) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      var request =
          HttpRequest.newBuilder(cluster.url().resolve("/api/v1/" + endpoint))
              .header("Content-Type", "application/x-www-form-urlencoded")
              .POST(HttpRequest.BodyPublishers.ofString(form));
      assertThat(http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body())
          .contains("more than its 16 MiB");
    }
  }

  private static void writeOneFall() throws Exception {
    var lines = new StringBuilder();
    for (int meter = 0; meter < 3000; meter++) {
      for (int day = 0; day < 20; day++) {
        int kwh = meter == 2999 && day == 19 ? 1010 : 1000 + day;
        lines.append(
            "fall,site=s1,meter=m%04d v=%d %d000000000\n".formatted(meter, kwh, day * 86_400));
      }
    }
    Await.until("it is stored", () -> cluster.write(lines.toString()).statusCode() == 204);
  }

  @Test
  void aFailureIsNotBlamedOnTheClient() throws Exception {
    writeOneFall();
    String export = "/api/v1/export?format=csv&start=86400&end=1641600&step=1d&query=";
    double before = failures("execution");
    for (int round = 0; round < 20; round++) {
      try (var rows = cluster.client().open("GET", export + "increase(fall_v%5B1d%5D+anchored)")) {
        assertThatThrownBy(rows::readAllBytes).isInstanceOf(IOException.class);
      }
    }
    Await.until(
        "all are counted", () -> failures("execution") + failures("canceled") >= before + 20);
    assertThat(failures("canceled")).isZero();
  }

  private static double failures(String type) throws IOException {
    String name = "skerry_gateway_read_failures_total{type=\"" + type + "\"} ";
    try (var metrics = cluster.client().open("GET", "/metrics")) {
      return new String(metrics.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith(name))
          .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
          .sum();
    }
  }

  @Test
  void aRefusalAfterTheFirstRowsIsNamed() throws Exception {
    writeOneFall();
    String[] days = {"--step=1d", "--start=86400", "--end=" + 19 * 86_400};

    assertThatThrownBy(() -> export("fall.csv", days, "--query=increase(fall_v[1d] anchored)"))
        .hasMessageContainingAll("broke off after", "m2999");
    assertThat(dir.resolve("fall.csv")).doesNotExist();
  }

  @Test
  void parquetHasNoLimitOfPointsHoweverManyItsColumns() throws Exception {
    String times = LongStream.range(0, 5000).boxed().toList().toString();
    for (int series = 0; series < 240; series++) {
      String line =
          "{'metric':{'__name__':'wide','site':'s1','kind%d':'v'},'values':%s,'timestamps':%<s}"
              .formatted(series, times)
              .replace('\'', '"');
      Await.until("it is stored", () -> importLine(line) == 204);
    }
    Path file = export("wide.parquet", new String[] {"wide", "--label-columns"});
    assertThat(sql("SELECT count(*), count(kind7), max(value) FROM '%s'".formatted(file)))
        .containsExactly("1200000|5000|4999.0");
  }

  private static int importLine(String line) throws IOException, InterruptedException {
    try (HttpClient http = HttpClient.newHttpClient()) {
      var request =
          HttpRequest.newBuilder(cluster.url().resolve("/api/v1/import"))
              .POST(HttpRequest.BodyPublishers.ofString(line));
      return http.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }

  @Test
  void parquetsStatisticsBoundTextsThatTheyCut() throws Exception {
    String start = "é".repeat(300);
    String lines = "long,who=%sa text=\"%<sa\" 1\nlong,who=%<sz text=\"%<sz\" 2".formatted(start);
    assertThat(cluster.write(lines).statusCode()).isEqualTo(204);
    Path file = export("long.parquet", new String[] {"long_text", "--label-columns"});
    for (String text : List.of(start + "a", start + "z")) {
      assertThat(
              sql(
                  "SELECT count(*) FROM '%s' WHERE text = '%s' AND who = '%<s'"
                      .formatted(file, text)))
          .containsExactly("1");
    }
  }

  private static Path export(String name, String[] options, String... more) throws Exception {
    List<String> command = new ArrayList<>(List.of(Programs.skerry(), "export"));
    command.addAll(List.of("--url=" + cluster.url(), "--output=" + dir.resolve(name)));
    command.addAll(List.of(options));
    command.addAll(List.of(more));
    Programs.run(command.toArray(String[]::new));
    return dir.resolve(name);
  }
}
