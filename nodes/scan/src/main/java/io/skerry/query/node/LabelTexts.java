package io.skerry.query.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryBudget;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.LabelSink;
import io.skerry.series.Matcher;
import io.skerry.series.Reservation;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Writes the distinct label names or values that one worker finds. */
sealed interface LabelTexts extends LabelSink {
  /** With a limit other than zero, it writes only that many of the lowest. */
  static LabelTexts of(int limit, QueryBudget budget, ByteWriter out) {
    return limit == 0
        ? new All(new ByteKeyTable(), new Reservation(budget), out)
        : new Lowest(limit, new TreeSet<>(Slice::compare), budget, out);
  }

  /** Takes in the values that a label has among one region's selected series. */
  default void addValues(
      SeriesSnapshot region, String label, Selection selection, ScanWorker worker) {
    region.labelValues(label, selection, worker, this);
  }

  default void finish() {}

  record All(ByteKeyTable found, Reservation memory, ByteWriter out) implements LabelTexts {
    @Override
    public boolean accept(byte[] bytes, int from, int to) {
      int known = found.size();
      // The output grows by doubling too, to as much as all of one region's texts.
      memory.growTo(found.heapBytesToAdd(to - from) + 3L * out.size());
      if (found.intern(bytes, from, to) == known) {
        out.writeSized(new Slice(bytes, from, to - from));
      }
      return true;
    }
  }

  record Lowest(int limit, NavigableSet<Slice> found, QueryBudget budget, ByteWriter out)
      implements LabelTexts {
    private static final int HEAP_PER_TEXT = 96;

    /** With a higher limit, looking values up one by one costs more than a scan. */
    private static final int LOOKUP_LIMIT_MAX = 256;

    /**
     * Dashboards ask for a label's values on one metric, which most keys usually have. So it looks
     * up the region's lowest values, and scans the metric only if too few of them have it.
     */
    @Override
    public void addValues(
        SeriesSnapshot region, String label, Selection selection, ScanWorker worker) {
      boolean onlyNames =
          !selection.matchers().isEmpty()
              && selection.matchers().stream().allMatch(Matcher::onMetricName);
      if (!onlyNames
          || limit > LOOKUP_LIMIT_MAX
          || !lookUpLowest(region, label, selection, worker)) {
        region.labelValues(label, selection, worker, this);
      }
    }

    /** Returns whether the region can have no other value that is needed. */
    private boolean lookUpLowest(
        SeriesSnapshot region, String label, Selection selection, ScanWorker worker) {
      try (QueryBudget part = budget.newPart()) {
        var candidates = new Lowest(2 * limit, new TreeSet<>(Slice::compare), part, out);
        region.labelValues(label, selection.withMatchers(List.of()), worker, candidates);
        for (Slice value : candidates.found) {
          if (isTooHigh(value)) {
            return true;
          }
          List<Matcher> matchers = new ArrayList<>(selection.matchers());
          matchers.add(Matcher.equal(label, new String(value.toArray(), UTF_8)));
          if (hasSeries(region, selection.withMatchers(matchers), worker)) {
            accept(value);
          }
        }
        return candidates.found.size() < candidates.limit;
      }
    }

    private static boolean hasSeries(
        SeriesSnapshot region, Selection selection, ScanWorker worker) {
      try (SeriesCursor cursor = region.open(selection, worker)) {
        return cursor.next();
      } finally {
        worker.releaseCursor();
      }
    }

    private boolean isTooHigh(Slice text) {
      return found.size() == limit && Slice.compare(text, found.last()) >= 0;
    }

    @Override
    public boolean accept(byte[] bytes, int from, int to) {
      Slice text = new Slice(bytes, from, to - from);
      if (isTooHigh(text)) {
        return false;
      }
      if (!found.contains(text)) {
        budget.reserve(HEAP_PER_TEXT + text.length());
        found.add(Slice.of(text.toArray()));
      }
      if (found.size() > limit) {
        budget.release(HEAP_PER_TEXT + found.removeLast().length());
      }
      return true;
    }

    @Override
    public void finish() {
      found.forEach(out::writeSized);
    }
  }
}
