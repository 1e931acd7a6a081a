package io.skerry.promql;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.promql.model.Numbers;
import io.skerry.promql.model.Row;
import io.skerry.promql.syntax.Durations;
import io.skerry.promql.syntax.Parser;
import io.skerry.series.Labels;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/** The pieces of Prometheus' test language that describe series. */
final class Script {
  /** Stands for a native histogram sample. */
  static final double HISTOGRAM = -123456.789;

  private static final Pattern SERIES =
      Pattern.compile("([^\\s{]*(?:\\{(?!\\{)(?:[^}\"]|\"(?:\\\\.|[^\"\\\\])*\")*\\})?)(.*)");
  private static final Pattern RUN = Pattern.compile("(.+?)(?:(?<![eE])([+-].+))?x(\\d+)");

  /** A series and its values, with null where there is none. */
  record Line(Labels labels, List<Double> values) {}

  private Script() {}

  static Line line(String text) {
    var match = SERIES.matcher(text);
    assertThat(match.matches()).isTrue();
    Labels.Builder labels = Labels.builder();
    if (!match.group(1).replace(" ", "").equals("{}")) {
      Parser.parseSelector(match.group(1))
          .forEach(label -> labels.set(label.name(), label.value()));
    }
    List<Double> values = new ArrayList<>();
    String words =
        match.group(2).replaceAll("\\{\\{.*?}}([+-]\\{\\{.*?}})?", "" + HISTOGRAM).strip();
    for (String word : words.isEmpty() ? new String[0] : words.split("\\s+", -1)) {
      var run = RUN.matcher(word);
      if (!run.matches()) {
        values.add(value(word));
        continue;
      }
      Double value = value(run.group(1));
      int count = Integer.parseInt(run.group(3)) + (value == null ? 0 : 1);
      for (int i = 0; i < count; i++) {
        values.add(value);
        if (run.group(2) != null) {
          value += value(run.group(2));
        }
      }
    }
    return new Line(labels.build(), values);
  }

  static long millis(String text) {
    long millis = Durations.parseMillis(text);
    return millis >= 0 ? millis : Math.round(Double.parseDouble(text) * 1000);
  }

  private static Double value(String word) {
    return switch (word) {
      case "_" -> null;
      case "stale" -> Row.ABSENT;
      default -> Objects.requireNonNull(Numbers.parse(word), word);
    };
  }
}
