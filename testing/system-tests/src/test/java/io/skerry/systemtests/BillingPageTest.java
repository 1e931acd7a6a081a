package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import io.skerry.testkit.Installed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of {@code docs/billing.md} as they stand, on meters that use 10 kWh a day. */
class BillingPageTest {
  private static final ZoneId BERLIN = ZoneId.of("Europe/Berlin");
  private static final LocalDate NEW_YEAR = LocalDate.parse("2026-01-01");
  private static final int WRAP = 48_700;
  private static final Pattern COMMANDS = Pattern.compile("(?s)```sh\n(.*?)```");

  /** What the meter "hourly" uses in some local hours of each day. */
  private static final Map<Integer, Integer> BY_HOUR = Map.of(16, 1, 17, 1, 18, 2, 19, 3, 20, 3);

  @TempDir Path dir;

  @Test
  void everyRecipeGivesWhatTheRegistersRoseBy() throws Exception {
    Installed.require("duckdb");
    try (LocalCluster cluster =
        LocalCluster.start(
            dir.resolve("cluster"), "--small --storage 1 --regions 4 --partition-by site")) {
      assertThat(cluster.write(readings()).statusCode()).isEqualTo(204);
      Path bin = Path.of(Programs.skerry()).toAbsolutePath().getParent();
      String page = Files.readString(bin.resolveSibling("docs/billing.md"));
      String start =
          "set -e; cd '%s'; PATH='%s':$PATH; export SKERRY_URL=%s\n"
              .formatted(dir, bin, cluster.url());
      String commands =
          COMMANDS.matcher(page).results().map(each -> each.group(1)).collect(Collectors.joining());
      // This stops before the page corrects the estimate.
      assertThatThrownBy(
              () -> Programs.run("bash", "-c", start + commands.replace("'delta(", "'increase(")))
          .hasMessageContainingAll("meter=\"estimated\"", "use delta");
      assertThat(Programs.run("bash", "-c", start + commands))
          .doesNotContainIgnoringCase("warning");

      Map<String, Double> expected = new TreeMap<>();
      for (int month = 1; month <= 12; month++) {
        for (String meter :
            List.of(
                "steady",
                "estimated",
                "silent",
                "moved",
                "wrapped",
                "hourly",
                "back",
                "gap",
                "hop")) {
          expected.put(meter + " " + month, 10.0 * YearMonth.of(2026, month).lengthOfMonth());
        }
        ZonedDateTime first = NEW_YEAR.withMonth(month).atStartOfDay(BERLIN);
        expected.put(
            "even " + month, (double) Duration.between(first, first.plusMonths(1)).toHours());
      }
      // Its last reading in March is at the end of the 20th, and its next in September.
      expected.keySet().removeIf(key -> key.matches("silent [4-8]"));
      expected.put("silent 3", 200.0);
      expected.put("silent 9", 10.0 * (11 + 30 + 31 + 30 + 31 + 31 + 30));
      // It is away from the end of 28 June until the end of 3 July.
      expected.put("moved 6", 280.0);
      expected.put("moved 7", 330.0);
      // Its register wraps around in September, while it is on its way to another site.
      IntStream.rangeClosed(1, 12)
          .forEach(month -> expected.put("swapped " + month, expected.get("steady " + month)));
      List.of("estimated 1", "wrapped 3", "swapped 9")
          .forEach(key -> expected.put(key, Double.NaN));
      assertThat(rows("by-meter.csv", 0)).isEqualTo(expected);

      expected.putAll(Map.of("estimated 1", 310.0, "wrapped 3", 310.0 - WRAP, "swapped 9", 290.0));
      // What it used on 15 January lies between two series.
      expected.put("hop 1", 300.0);
      expected.put("moved 7", 280.0);
      // It is at another site from 10 February to 19 May, and each series counts by itself.
      expected.put("back 2", 270.0);
      expected.put("back 5", 190.0 + 10 * (151 - 40));
      assertThat(rows("unchecked.csv", 0)).isEqualTo(expected);
      assertThat(rows("falls.csv", 0)).isEqualTo(Map.of("estimated 1", 1.0, "wrapped 3", 1.0));

      List.of(
              "estimated 1",
              "wrapped 3",
              "moved 7",
              "silent 9",
              "back 2",
              "back 5",
              "swapped 9",
              "hop 1")
          .forEach(key -> expected.put(key, Double.NaN));
      assertThat(rows("bills.csv", 0)).isEqualTo(expected);
      checkTariffs(expected);

      Map<String, Double> before = rows("before.csv", 1);
      // December 2025 has only the reading that ends it.
      assertThat(
              before
                  .entrySet()
                  .removeIf(row -> row.getKey().endsWith(" 12") && row.getValue().isNaN()))
          .isTrue();
      expected.keySet().removeIf(key -> key.endsWith(" 12"));
      assertThat(before).isEqualTo(expected);

      assertThat(rows("run-0.csv", 0)).isEqualTo(rows("bills.csv", 0));
      assertThat(rows("run-1.csv", 0)).containsEntry("estimated 1", 310.0);
      assertThat(Files.readAllLines(dir.resolve("history.jsonl")))
          .satisfiesExactly(
              plain -> assertThat(plain).contains("48151").doesNotContain("revision"),
              revised -> assertThat(revised).contains("48140", "\"revision\":1"));
      checkGaps();
      checkChangesOfSite(cluster, start + commands);
      checkOtherTariffs(start + commands.replace(">= 17 < 20", ">= 2 < 5"));
    }
  }

  /** Each meter is named after its sites and readings on four days of January. */
  private void checkChangesOfSite(LocalCluster cluster, String commands) throws Exception {
    Map<String, Double> bills =
        Map.of(
            "a1a5b5b7", 6.0,
            "a1b2b3b4", 3.0,
            "a1a5b2b7", Double.NaN,
            "a1b4a2b7", Double.NaN,
            "a1b4a2a7", Double.NaN,
            "a1b4c2d7", Double.NaN);
    for (String meter : bills.keySet()) {
      for (int day = 0; day < 4; day++) {
        long seconds = NEW_YEAR.plusDays(1 + day).atStartOfDay(BERLIN).toEpochSecond();
        String line =
            "moving,meter=%s,site=%c kwh=%c %d000000000"
                .formatted(meter, meter.charAt(2 * day), meter.charAt(2 * day + 1), seconds);
        assertThat(cluster.write(line).statusCode()).isEqualTo(204);
      }
    }
    String recipe =
        commands.substring(commands.indexOf("reading()"), commands.indexOf("-o by-meter.csv"));
    Programs.run(
        "bash",
        "-c",
        commands.substring(0, commands.indexOf("used()"))
            + recipe.replace("meter_kwh", "moving_kwh")
            + "-o moving.csv");
    Map<String, Double> found = new TreeMap<>();
    table("moving.csv")
        .forEach(row -> found.put(row.get("meter"), Double.valueOf(row.get("value"))));
    assertThat(found).isEqualTo(bills);
  }

  private void checkGaps() throws IOException {
    List<Map<String, String>> gaps = table("gaps.csv");
    // One falls silent after 20 March. The other's series at its old site ends with 28 June.
    for (var lastDay : Map.of("silent", 79, "moved", 179).entrySet()) {
      assertThat(gaps)
          .filteredOn(row -> lastDay.getKey().equals(row.get("meter")))
          .extracting(row -> OffsetDateTime.parse(row.get("timestamp")).toLocalDate())
          .startsWith(NEW_YEAR.plusDays(lastDay.getValue() + 1))
          .hasSizeBetween(29, 30);
    }
    assertThat(gaps)
        .extracting(row -> row.get("meter"))
        .containsOnly("silent", "moved", "back", "swapped", "hop");
  }

  /** The clocks change at an edge of this one. */
  private void checkOtherTariffs(String commands) throws IOException, InterruptedException {
    Programs.run(
        "bash", "-c", commands.substring(0, commands.indexOf("-o peak.csv")) + "-o early.csv");
    assertThat(rows("early.csv", 0)).containsEntry("even 3", 92.0).containsEntry("even 10", 94.0);
  }

  private void checkTariffs(Map<String, Double> bills) throws IOException {
    Map<String, Double> peak = new TreeMap<>();
    Map<String, Double> byTariff = new TreeMap<>();
    bills.forEach(
        (key, bill) -> {
          // Daily readings cannot tell the hours apart.
          peak.put(key, Double.NaN);
          if (!key.matches("(steady|hourly) .*")) {
            byTariff.merge(key.replaceAll("[a-z]", ""), bill, Double::sum);
          }
        });
    List<String> prices = new ArrayList<>();
    for (int month = 1; month <= 12; month++) {
      int days = YearMonth.of(2026, month).lengthOfMonth();
      String tariff = month < 7 ? "basic" : "night";
      peak.put("hourly " + month, 6.0 * days);
      peak.put("gap " + month, month == 1 ? Double.NaN : 6.0 * days);
      peak.put("hop " + month, peak.get("gap " + month));
      peak.put("even " + month, 3.0 * days);
      byTariff.put("peak " + month, 10.0 * days);
      byTariff.put(tariff + " " + month, 10.0 * days);
      prices.add("hourly,2026-%02d,peak,%s".formatted(month, 36 * days / 10.0));
      prices.add("steady,2026-%02d,%s,%s".formatted(month, tariff, 3.0 * days));
    }
    assertThat(rows("peak.csv", 0)).isEqualTo(peak);
    assertThat(rows("by-tariff.csv", 0)).isEqualTo(byTariff);
    assertThat(Files.readAllLines(dir.resolve("prices.csv")))
        .containsAll(prices)
        .contains("estimated,2026-01,,93.0", "wrapped,2026-03,,nan")
        .hasSameSizeAs(Files.readAllLines(dir.resolve("run-1.csv")));
  }

  private static String readings() {
    StringBuilder lines = new StringBuilder();
    for (int day = 0; day <= 365; day++) {
      long seconds = NEW_YEAR.plusDays(day).atStartOfDay(BERLIN).toEpochSecond();
      // Each reports 14 minutes before midnight, which is beyond the default lookback.
      String line = "meter,meter=%s,site=%s kwh=%d " + (seconds - 840) + "000000000\n";
      int kwh = 48_000 + 10 * day;
      lines.append(line.formatted("steady", "s1", kwh));
      lines.append(line.formatted("estimated", "s2", day == 14 ? kwh + 11 : kwh));
      lines.append(line.formatted("back", day > 40 && day < 140 ? "s8" : "s7", kwh));
      lines.append(line.formatted("swapped", day < 250 ? "s1" : "s2", kwh % 50_500));
      lines.append(line.formatted("wrapped", "s1", kwh % WRAP));
      lines.append(day > 79 && day < 250 ? "" : line.formatted("silent", "s3", kwh));
      lines.append(
          day > 179 && day < 184 ? "" : line.formatted("moved", day < 184 ? "s4" : "s5", kwh));
    }
    ZonedDateTime hour = NEW_YEAR.atStartOfDay(BERLIN).minusHours(1);
    for (int kwh = 0; hour.getYear() < 2027; hour = hour.plusHours(1)) {
      kwh += BY_HOUR.getOrDefault(hour.getHour(), 0);
      long seconds = hour.plusHours(1).toEpochSecond();
      String line = "meter,meter=%s,site=s6 kwh=%d " + seconds + "000000000\n";
      lines.append(line.formatted("hourly", kwh)).append(line.formatted("even", seconds / 3600));
      // Its silence ends within the peak hours.
      boolean silent = hour.getDayOfYear() == 15 && hour.getHour() < 17;
      lines.append(silent ? "" : line.formatted("gap", kwh));
      // It misses all of that day's peak hours, and is then at another site.
      boolean moved = !hour.toLocalDate().isBefore(NEW_YEAR.plusDays(14));
      boolean away = hour.getDayOfYear() == 15 && hour.getHour() < 21;
      lines.append(away ? "" : line.replace("s6", moved ? "s9" : "s6").formatted("hop", kwh));
    }
    return lines.toString();
  }

  /** By meter or tariff, and by the month that lies so many before the one that a row ends. */
  private Map<String, Double> rows(String file, int monthsBack) throws IOException {
    Map<String, Double> rows = new TreeMap<>();
    for (Map<String, String> row : table(file)) {
      int month =
          OffsetDateTime.parse(row.get("timestamp")).minusMonths(1 + monthsBack).getMonthValue();
      String name = row.get("meter");
      String key = (name == null || name.isEmpty() ? row.get("tariff") : name) + " " + month;
      rows.merge(key, Double.valueOf(row.get("value")), Double::sum);
    }
    return rows;
  }

  /** No cell has a comma or a quote. */
  private List<Map<String, String>> table(String file) throws IOException {
    List<String> lines = Files.readString(dir.resolve(file)).replace("\"", "").lines().toList();
    String[] names = lines.getFirst().split(",", -1);
    List<Map<String, String>> rows = new ArrayList<>();
    for (String line : lines.subList(1, lines.size())) {
      String[] cells = line.split(",", -1);
      rows.add(
          IntStream.range(0, names.length)
              .boxed()
              .collect(Collectors.toMap(at -> names[at], at -> cells[at])));
    }
    return rows;
  }
}
