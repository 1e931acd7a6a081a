package io.skerry.bench.answers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.answers.AnswerCheck.Finding;
import io.skerry.bench.answers.Query.Across;
import io.skerry.bench.answers.Query.Over;
import io.skerry.bench.answers.Selection.Label;
import io.skerry.bench.grid.EarlierHour;
import io.skerry.bench.grid.Fleet;
import io.skerry.bench.grid.Grid;
import io.skerry.bench.grid.Population;
import io.skerry.bench.grid.Source;
import io.skerry.bench.grid.Workload;
import io.skerry.bench.wire.Body;
import io.skerry.bench.wire.LineProtocolEncoder;
import java.io.ByteArrayInputStream;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sets the check against a naive store, which parses the lines that were really sent. */
class AnswerCheckTest {
  private static final long START = 1_800_000_000_000L;
  private static final long LATE = START - 3 * 3_600_000L;
  private static final int PASSES = 40;
  private static final long NOW = START + PASSES * 10_000L;

  private final EarlierHour hour = EarlierHour.before(START - 20_000);

  /** Six hundred meters at six sites, which report every 10 s, each pass in one batch. */
  private final Grid grid =
      new Grid(
          new Workload(
              "g",
              7,
              600,
              1,
              600,
              true,
              false,
              true,
              false,
              0,
              0,
              1,
              START,
              60,
              0,
              new Population(false, 10, 2000, Source.TIDY)),
          hour);

  private final Feed feed = new Feed(grid, PASSES + 1);
  private final Query voltage =
      Query.of(Selection.around(Label.ZONE, feed, grid.fleets().getFirst(), 0), "voltage");
  private final Map<Map<String, String>, NavigableMap<Long, Double>> stored = new HashMap<>();

  AnswerCheckTest() {
    Fleet fleet = grid.fleets().getFirst();
    hour.watch(fleet, 1, false);
    hour.watch(fleet, 2, true);
    store(new LineProtocolEncoder(grid).encodeEarlierHour(fleet, 0, fleet.devices()));
    for (int batch = 0; batch < PASSES; batch++) {
      feed.sending(batch, false);
      store(batch, false);
      feed.acknowledged(batch, false);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "LATEST, EACH, NONE",
    "LATEST, SUM, NONE",
    "LATEST, COUNT, SITE",
    "MIN_OVER_TIME, MIN, DEVICE",
    "MAX_OVER_TIME, MAX, SITE",
    "AVG_OVER_TIME, AVG, ZONE"
  })
  void passesRightAnswersAndFindsAChangedDigit(Over over, Across across, Label by) {
    Query query = (over == Over.LATEST ? voltage : voltage.over(over, 1)).across(across, by);
    long values = 0;
    for (long offset = 0; offset < PASSES * 10_000L; offset += 25_000) {
      for (long time : new long[] {START + offset, LATE - offset, START - 10 * offset}) {
        Finding finding = check(query, time, json -> json);
        assertThat(finding.mistake()).isEmpty();
        assertThat(finding.exactValues()).isEqualTo(finding.values());
        values += time <= LATE ? finding.values() : 0;
      }
    }
    assertThat(values).as("values of late points").isPositive();
    assertThat(check(query, NOW, json -> json.replaceFirst("\"]", "1\"]")).mistake())
        .contains(", not ");
  }

  @Test
  void admitsPrometheusRoundingWhereAnEdgeIsExactlyAtItsThreshold() {
    for (long gap = 2900; gap <= 3100; gap += 10) {
      for (long edge = gap * 11 / 10 - 1; edge <= gap * 11 / 10 + 1; edge++) {
        double gapSeconds = 15 * gap / 1000.0 / 15;
        double stretch = edge / 1000.0 >= gapSeconds * 1.1 ? gap / 2.0 : edge;
        Bounds bounds = SeriesModel.edge(edge, 15 * gap, 15);
        assertThat(bounds.admits(stretch)).isTrue();
        assertThat(bounds.low() == bounds.high()).isEqualTo(10 * edge != 11 * gap);
      }
    }
  }

  @Test
  void aWriteUnderWayMayShowOrNotAndAnAcknowledgedOneMust() {
    Query sum = voltage.across(Across.SUM, Label.NONE);
    String without = answer(sum, NOW);
    feed.sending(PASSES, false);
    store(PASSES, false);
    assertThat(check(sum, NOW, _ -> without).mistake()).isEmpty();
    assertThat(check(sum, NOW, json -> json).mistake()).isEmpty();
    feed.acknowledged(PASSES, false);
    assertThat(check(sum, NOW, _ -> without).mistake()).isNotEmpty();
    assertThat(check(sum, NOW, json -> json).mistake()).isEmpty();
  }

  @Test
  void checksItsOwnPartOfAFleetThatSeveralGeneratorsWrite() {
    Query sum =
        Query.of(Selection.all(List.of(feed), "meter", List.of("g", "h")), "voltage")
            .across(Across.SUM, Label.SITE);
    assertThat(sum.text()).isEqualTo("sum by (grid,site) (meter_voltage{grid=~\"g|h\"})");
    String other = "{\"metric\":{\"grid\":\"h\"},\"value\":[" + NOW / 1000 + ",\"1\"]},";
    UnaryOperator<String> shared =
        json ->
            json.replace("{\"site", "{\"grid\":\"g\",\"site").replace(":[{", ":[" + other + "{");

    assertThat(check(sum, NOW, shared)).isEqualTo(new Finding(6, 6, ""));
    assertThat(check(sum, NOW, json -> shared.apply(json.replaceFirst("\"]", "1\"]"))).mistake())
        .contains(", not ");
    assertThat(check(sum, NOW, json -> json).mistake()).contains("is missing");
  }

  @Test
  void findsThatTheEarlierHourIsMissing() {
    assertThat(check(voltage, START - 60_000, json -> json).exactValues()).isEqualTo(200);
    stored.values().forEach(points -> points.headMap(START).clear());
    assertThat(check(voltage, START - 60_000, json -> json).mistake()).contains("is missing");
  }

  @Test
  void findsAPointThatWasNeverSent() {
    store(PASSES, false);
    assertThat(check(voltage, NOW, json -> json).mistake()).isNotEmpty();
  }

  @Test
  void findsALostCorrection() {
    feed.sending(PASSES - 1, true);
    assertThat(check(voltage, NOW, json -> json).mistake()).isEmpty();
    feed.acknowledged(PASSES - 1, true);
    assertThat(check(voltage, NOW, json -> json).mistake()).isNotEmpty();
    store(PASSES - 1, true);
    assertThat(check(voltage, NOW, json -> json).mistake()).isEmpty();
  }

  @Test
  void findsAnAlertThatIsMissingOrDoubledOrShouldNotFire() {
    Query lowest = voltage.across(Across.MIN, Label.DEVICE);
    Query alert = lowest.below(230.05);
    String first = "\\{\"metric\".*?]},";
    assertThat(check(alert, NOW, json -> json).mistake()).isEmpty();
    assertThat(check(alert, NOW, json -> json.replaceFirst(first, "")).mistake())
        .contains("is missing");
    assertThat(check(alert, NOW, json -> json.replaceFirst(first, "$0$0")).mistake())
        .contains("should not be there");
    assertThat(check(alert, NOW, _ -> answer(lowest, NOW)).mistake()).isNotEmpty();
    assertThat(check(alert, NOW, json -> json.substring(0, 200)).mistake()).isNotEmpty();
  }

  private Finding check(Query query, long time, UnaryOperator<String> change) {
    // Asked a little later, since what ends in the same tick as the asking may go either way.
    long asked = System.nanoTime() + 1_000_000;
    byte[] body = change.apply(answer(query, time)).getBytes(UTF_8);
    return AnswerCheck.check(
        new AnswerCheck.Read(query, asked, asked, false),
        new ByteArrayInputStream(body),
        Set.of(time));
  }

  private void store(int batch, boolean corrected) {
    store(new LineProtocolEncoder(grid).encode(batch, corrected));
  }

  private void store(Body body) {
    for (String line : new String(body.array(), 0, body.length(), UTF_8).lines().toList()) {
      String[] parts = line.split(" ", -1);
      Map<String, String> labels = new TreeMap<>();
      for (String tag : parts[0].substring("meter,".length()).split(",", -1)) {
        labels.put(tag.substring(0, tag.indexOf('=')), tag.substring(tag.indexOf('=') + 1));
      }
      stored
          .computeIfAbsent(labels, _ -> new TreeMap<>())
          .put(
              Long.parseLong(parts[2]) / 1_000_000,
              Double.parseDouble(parts[1].substring("voltage=".length())));
    }
  }

  private String answer(Query query, long time) {
    Map<String, DoubleSummaryStatistics> groups = new TreeMap<>();
    stored.forEach(
        (labels, points) -> {
          var window = points.subMap(time - query.windowMinutes() * 60_000L, false, time, true);
          if (window.isEmpty()) {
            return;
          }
          var all = window.values().stream().mapToDouble(value -> value).summaryStatistics();
          String group =
              labels.keySet().stream()
                  .filter(name -> query.across() == Across.EACH || name.equals(query.by().text))
                  .map(name -> '"' + name + "\":\"" + labels.get(name) + '"')
                  .collect(joining(","));
          groups
              .computeIfAbsent(group, _ -> new DoubleSummaryStatistics())
              .accept(
                  switch (query.over()) {
                    case MIN_OVER_TIME -> all.getMin();
                    case MAX_OVER_TIME -> all.getMax();
                    case AVG_OVER_TIME -> all.getAverage();
                    default -> window.lastEntry().getValue();
                  });
        });
    return groups.entrySet().stream()
        .filter(group -> valueOf(query, group.getValue()) < query.below())
        .map(
            group ->
                "{\"metric\":{%s},\"value\":[%d,\"%s\"]}"
                    .formatted(group.getKey(), time / 1000, changeable(query, group.getValue())))
        .collect(joining(",", "{\"status\":\"success\",\"data\":{\"result\":[", "]}}"));
  }

  /** With an exponent, so that a further digit changes even a long fraction greatly. */
  private static String changeable(Query query, DoubleSummaryStatistics group) {
    return valueOf(query, group) + "e0";
  }

  private static double valueOf(Query query, DoubleSummaryStatistics group) {
    return switch (query.across()) {
      case EACH, SUM -> group.getSum();
      case MIN -> group.getMin();
      case MAX -> group.getMax();
      case AVG -> group.getAverage();
      case COUNT -> (double) group.getCount();
    };
  }
}
