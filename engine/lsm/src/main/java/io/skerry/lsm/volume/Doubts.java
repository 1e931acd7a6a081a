package io.skerry.lsm.volume;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.series.LabelKeys;
import io.skerry.series.LabelSink;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesKey;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The series of a {@link LookUp} that only their files can decide. */
public final class Doubts {
  /** With more values than this, a label is not worth narrowing a scan by. */
  private static final int VALUES_MAX = 256;

  private static final int HEAP_PER_VALUE = 96;

  private final ScanGuard guard;
  private final BitSet files = new BitSet();

  /** The labels that all of the series have, with their values. */
  private final Map<String, Set<String>> labels = new TreeMap<>();

  Doubts(ScanGuard guard) {
    this.guard = guard;
  }

  void add(SeriesKey series, BitSet inFiles) {
    if (files.isEmpty()) {
      LabelSink.of(name -> labels.put(name, new TreeSet<>()))
          .acceptNames(series.bytes(), series.offset(), series.length());
      // A replica's mark has no name.
      labels.remove("");
    }
    files.or(inFiles);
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
        && values.size() <= VALUES_MAX;
  }

  /** The files to ask, by number. */
  public BitSet files() {
    return files;
  }

  /** They accept all of the series, and few others. */
  public List<Matcher> matchers() {
    return labels.entrySet().stream()
        .map(label -> Matcher.anyOf(label.getKey(), List.copyOf(label.getValue())))
        .toList();
  }
}
