package io.skerry.lsm.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.series.LabelKeys;
import io.skerry.series.LabelSink;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesKey;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The labels that all of some series have, with their values, to narrow a scan by. */
public final class CommonLabels {
  private static final int HEAP_PER_VALUE = 96;

  private final int valuesMax;
  private final ScanGuard guard;
  private final Map<String, Set<String>> labels = new TreeMap<>();
  private boolean hasSeries;

  /** It gives up a label that has more than {@code valuesMax} values. */
  public CommonLabels(int valuesMax, ScanGuard guard) {
    this.valuesMax = valuesMax;
    this.guard = guard;
  }

  public void add(SeriesKey series) {
    if (!hasSeries) {
      hasSeries = true;
      LabelSink.of(name -> labels.put(name, new TreeSet<>()))
          .acceptNames(series.bytes(), series.offset(), series.length());
      // A replica's mark has no name.
      labels.remove("");
    }
    labels.entrySet().removeIf(label -> !addValue(series, label.getKey(), label.getValue()));
  }

  /** Returns whether the label can still select all of the series. */
  private boolean addValue(SeriesKey series, String name, Set<String> values) {
    long span =
        LabelKeys.find(series.bytes(), series.offset(), series.length(), name.getBytes(UTF_8));
    String value = LabelKeys.text(series.bytes(), span);
    if (values.add(value)) {
      guard.reserve(HEAP_PER_VALUE + 4L * value.length());
    }
    return !value.isEmpty()
        && LabelKeys.spanEquals(series.bytes(), span, value.getBytes(UTF_8))
        && values.size() <= valuesMax;
  }

  /** They accept all of the series, and few others. */
  public List<Matcher> matchers() {
    return labels.entrySet().stream()
        .map(label -> Matcher.anyOf(label.getKey(), List.copyOf(label.getValue())))
        .toList();
  }
}
