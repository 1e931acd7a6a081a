package io.skerry.lsm.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Walks over those of a file's metrics that a selection asks for, in ascending order. */
final class SelectedMetrics {
  private final MetricCursor metrics;
  private final Selection selection;
  private final ScanGuard guard;

  /** The names that are left to look up, or null if every name must be tested. */
  private final @Nullable Iterator<String> required;

  SelectedMetrics(FileIndex index, PageSource pages, Selection selection, ScanGuard guard) {
    metrics = MetricCursor.of(index, pages);
    this.selection = selection;
    this.guard = guard;
    List<String> names = null;
    for (Matcher matcher : selection.matchers()) {
      if (names == null && matcher.onMetricName()) {
        names = matcher.requiredValues();
      }
    }
    required = names == null ? null : names.iterator();
  }

  boolean next() {
    while (required == null ? metrics.next() : findRequired(required)) {
      Slice name = metrics.name();
      if (selection.matchesMetric(name.array(), name.offset(), name.length())) {
        return true;
      }
      guard.check();
    }
    return false;
  }

  /** Begins at a metric that an earlier walk with the same selection came to. */
  void resumeAt(Slice name) {
    if (!metrics.find(name)) {
      throw new MalformedException("its metrics are out of order");
    }
    boolean passed = false;
    while (required != null && !passed) {
      passed = name.equals(Slice.of(required.next().getBytes(UTF_8)));
    }
  }

  private boolean findRequired(Iterator<String> names) {
    while (names.hasNext()) {
      if (metrics.find(Slice.of(names.next().getBytes(UTF_8)))) {
        return true;
      }
    }
    return false;
  }

  /** Valid until the next move. */
  Slice name() {
    return metrics.name();
  }

  Blocks blocks() {
    return metrics.blocks();
  }
}
