package io.skerry.systemtests;

import static io.skerry.systemtests.DuckDb.sql;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Exports of results that do not fit a gateway's memory, as the tables that analysts want. */
class QueryExportTest {
  private static final int METERS = 150_000;
  private static final String ZONE = "Europe/Berlin";
  private static final String[] MONTHS = {
    "--timezone", ZONE, "--step=1mo", "--start=2026-03-01", "--end=2026-05-01"
  };

  @TempDir private static Path dir;
  private static LocalCluster cluster;

  /**
   * Each meter uses its number's worth in February, and twice and thrice that in the next months.
   */
  @BeforeAll
  static void start() throws Exception {
    cluster =
        LocalCluster.start(
            dir.resolve("cluster"),
            "--storage 2 --controllers 1 --regions 8 --partition-by site --query-memory 32MiB");
    for (int month = 0; month < 4; month++) {
      long seconds = LocalDate.of(2026, 2 + month, 1).atStartOfDay(ZoneId.of(ZONE)).toEpochSecond();
      var lines = new StringBuilder();
      for (int meter = 0; meter < METERS; meter++) {
        String site = meter % 1000 == 0 ? "" : ",site=s" + meter / 50;
        lines.append(
            "meter,meter=%d%s kwh=%d,price=2 %d000000000\n"
                .formatted(meter, site, meter * month * (month + 1) / 2, seconds));
      }
      Await.until("it is stored", () -> cluster.write(lines.toString()).statusCode() == 204);
    }
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"bills.csv", "bills.parquet"})
  void everyMeterIsBilledThoughNoQueryCouldHoldThem(String name) throws Exception {
    String query = "consumption(meter_kwh[step()]) * on (meter, site) meter_price";
    Path file = export(name, MONTHS, "--query", query, "--label-columns");
    String months =
        """
        SELECT count(*), count(DISTINCT meter), count(site), round(sum(value) / 2 / sum(meter::INT), 9)
        FROM '%s' GROUP BY timestamp ORDER BY timestamp
        """
            .formatted(file);
    String counts = "%d|%<d|%d|".formatted(METERS, METERS - METERS / 1000);
    assertThat(sql(months)).containsExactly(counts + "1.0", counts + "2.0", counts + "3.0");
  }

  @Test
  void aResultWithAGroupForEachMeterIsComputedInParts() throws Exception {
    String latest = "topk by (meter) (1, ts_of_last_over_time(meter_kwh[step()] offset step()))";
    String bills = "sum by (meter) (consumption(meter_kwh[step()]) and " + latest + ")";
    Path file = export("parts.csv", MONTHS, "--query", bills, "--label-columns");
    assertThat(Files.readAllLines(file).getFirst()).doesNotContain("site");
    String months = "SELECT count(*), sum(value)::BIGINT FROM '%s' GROUP BY timestamp ORDER BY 2";
    long sum = METERS * (METERS - 1L) / 2;
    assertThat(sql(months.formatted(file)))
        .containsExactly(METERS + "|" + sum, METERS + "|" + 2 * sum, METERS + "|" + 3 * sum);
    assertThat(sql(months.formatted(export("total.csv", MONTHS, "--query=sum(" + bills + ")"))))
        .containsExactly("1|" + sum, "1|" + 2 * sum, "1|" + 3 * sum);
    // Its selectors are read once, and each use overwrites their values.
    String thrice = "--query=B * 5 - B - B * 3".replace("B", bills);
    assertThat(sql(months.formatted(export("thrice.csv", MONTHS, thrice, "--label-columns"))))
        .containsExactly(METERS + "|" + sum, METERS + "|" + 2 * sum, METERS + "|" + 3 * sum);
  }

  @Test
  void duckDbFindsTheWithheldBillsOfAParquetFile() throws Exception {
    String query = "--query=ln(meter_kwh - 0.5)";
    Path file =
        export(
            "nan.parquet",
            new String[] {"--step=1d", "--timezone", ZONE},
            query,
            "--start=2026-03-01",
            "--end=2026-03-01");
    String count = "SELECT count(*) FROM '" + file + "' WHERE value %s 'NaN'";
    assertThat(sql(count.formatted("="))).containsExactly("1");
    assertThat(sql(count.formatted("<>"))).containsExactly("" + (METERS - 1));
    // DuckDB 1.5 goes by these bounds alone.
    String bounds =
        "SELECT count(*) - count(stats_max_value) FROM parquet_metadata('"
            + file
            + "') WHERE path_in_schema = 'value'";
    assertThat(sql(bounds)).containsExactly("1");
  }

  @Test
  void aJoinGivesEachSeriesOnceThoughALabelThatItDropsHasChanged() throws Exception {
    var lines = new StringBuilder();
    for (int point = 0; point < 2 * 3000; point++) {
      String line = "%s,site=s1,meter=%d%s v=2 %d000000000\n";
      long seconds = 1_767_222_000 + point % 2 * 10_800L;
      lines.append(line.formatted("load", point / 2, ",firmware=" + point % 2, seconds));
      lines.append(line.formatted("cost", point / 2, "", seconds));
    }
    assertThat(cluster.write(lines.toString()).statusCode()).isEqualTo(204);
    String join = "load_v * on (site, meter) cost_v";
    String[] hours = {"--start=1767222000", "--end=1767232800", "--step=60"};
    assertThat(Files.readAllLines(export("join.jsonl", hours, "--query", join))).hasSize(3000);
    String range = "/api/v1/query_range?start=1767222000&end=1767232800&step=5&query=";
    assertThat(cluster.client().get(range + URLEncoder.encode(join, UTF_8)).at("/data/result"))
        .hasSize(3000);
  }

  @Test
  void aFewSeriesWithATypeDoNotBreakOffAJoin() throws Exception {
    var lines = new StringBuilder();
    for (int meter = 0; meter < 20_000; meter++) {
      String type = meter == 19_999 ? ",__type__=gauge" : "";
      String line = "typed,site=s0,Meter=%05d%s %s 1767222000000000000\n";
      lines.append(line.formatted(meter, type, "a=2")).append(line.formatted(meter, "", "b=4"));
    }
    assertThat(cluster.write(lines.toString()).statusCode()).isEqualTo(204);
    String[] minutes = {"--start=1767222000", "--end=1767222240", "--step=5"};
    assertThat(Files.readAllLines(export("typed.csv", minutes, "--query=typed_a / typed_b")))
        .hasSize(1 + 49 * 20_000);
  }

  @Test
  void jsonLinesHaveEachSeriesOnceOrAreRefused() throws Exception {
    String[] april = {"--timezone", ZONE, "--step=1mo", "--start=2026-05-01", "--end=2026-05-01"};
    String query = "--query=consumption(meter_kwh[step()])";
    assertThat(Files.readAllLines(export("april.jsonl", april, query))).hasSize(METERS);
    assertThatThrownBy(() -> export("all.jsonl", MONTHS, query))
        .hasMessageContaining("CSV or Parquet");
    assertThat(export("one.jsonl", MONTHS, query.replace("kwh", "kwh{meter='7'}")))
        .content()
        .hasLineCount(1)
        .contains("[7,14,21]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"meter_price{meter='7'}", "sum(meter_price{meter='7'})"})
  void aYearOfQuarterHoursHasNoLimitOfSteps(String query) throws Exception {
    String[] year = {"--timezone", ZONE, "--step=15m", "--start=2026-03-01", "--end=2027-03-01"};
    Path file = export("year.csv", year, "--query", query, "--lookback=1y");
    assertThat(
            sql("SELECT count(*), count(DISTINCT timestamp), sum(value) FROM '%s'".formatted(file)))
        .containsExactly("35041|35041|70082.0");
  }

  @Test
  void timesAreLocalAndHeadingsNeverClash() throws Exception {
    String line =
        "odd,value=a,Site=b,site=-1,x\\,y=c v=1.5 1782856800500000000\nodd v=2 1767222000000000000";
    assertThat(cluster.write(line).statusCode()).isEqualTo(204);
    String[] options = {"odd_v", "--label-columns", "--timezone", ZONE};

    assertThat(Files.readAllLines(export("odd.csv", options, "--time-format=rfc3339")))
        .containsExactlyInAnyOrder(
            "metric,\"Site\",\"label_site\",\"label_value\",\"x,y\",timestamp,value,text",
            "\"odd_v\",\"b\",\"'-1\",\"a\",\"c\",2026-07-01T00:00:00.5+02:00,1.5,",
            "\"odd_v\",,,,,2026-01-01T00:00:00+01:00,2.0,");
    Path summer = export("odd.parquet", options, "--start=2026-07-01");
    assertThat(
            sql("SELECT Site, label_site, label_value, \"x,y\", value FROM '%s'".formatted(summer)))
        .containsExactly("b|-1|a|c|1.5");
    assertThatThrownBy(() -> export("odd.jsonl", options)).hasMessageContaining("csv or parquet");
    assertThatThrownBy(() -> export("odd.csv", new String[] {"odd_v", "--start=2026-07-01"}))
        .hasMessageContaining("2026-07-01T00:00:00Z");
  }

  private static Path export(String name, String[] options, String... more)
      throws IOException, InterruptedException {
    Path file = dir.resolve(name);
    Stream<String> command =
        Stream.of(Programs.skerry(), "export", "--url=" + cluster.url(), "-o", file.toString());
    Programs.run(
        Stream.of(command, Stream.of(options), Stream.of(more))
            .flatMap(each -> each)
            .toArray(String[]::new));
    return file;
  }
}
