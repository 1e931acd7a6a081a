package io.skerry.query.node;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.pipeline.FragmentRunner;
import io.skerry.promql.pipeline.Partial;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadTask;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import io.skerry.series.SeriesSnapshot;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns the series that one worker scans into chunks. */
sealed interface Collector {
  static Collector of(ReadTask task, List<Selection> selections, QueryBudget budget) {
    return switch (task) {
      case ReadTask.Evaluate evaluate ->
          new Evaluating(
              evaluate.pipelines().stream()
                  .map(pipeline -> new FragmentRunner(pipeline, budget))
                  .toList());
      case ReadTask.Export _ -> new Exporting(selections);
      case ReadTask.ListLabels list -> new Listing(list.label(), new LinkedHashSet<>(), budget);
    };
  }

  /** Whether output is written as series arrive, so that a chunk may end after any of them. */
  default boolean streams() {
    return false;
  }

  /** Starts on one region for one filter. Null means that there is nothing more to do for them. */
  default @Nullable SeriesCursor open(SeriesSnapshot region, Selection selection, ScanGuard guard) {
    return region.open(selection, guard);
  }

  default void accept(int filter, SeriesKey key, Points points, ByteWriter out) {}

  default void finish(ByteWriter out) {}

  record Evaluating(List<FragmentRunner> runners) implements Collector {
    @Override
    public void accept(int filter, SeriesKey key, Points points, ByteWriter out) {
      runners.get(filter).accept(key, points);
    }

    @Override
    public void finish(ByteWriter out) {
      for (int fragment = 0; fragment < runners.size(); fragment++) {
        for (Partial partial : runners.get(fragment).finish()) {
          Chunks.writePartial(fragment, partial, out);
        }
      }
    }
  }

  record Exporting(List<Selection> selections) implements Collector {
    @Override
    public boolean streams() {
      return true;
    }

    @Override
    public void accept(int filter, SeriesKey key, Points points, ByteWriter out) {
      for (int earlier = 0; earlier < filter; earlier++) {
        if (selections.get(earlier).matches(key)) {
          return;
        }
      }
      boolean labelsOnly = selections.get(filter).need() == Selection.Need.LABELS;
      Chunks.writeSeries(key, points, labelsOnly ? 0 : points.size(), out);
    }
  }

  record Listing(Optional<String> label, Set<String> found, QueryBudget budget)
      implements Collector {
    @Override
    public @Nullable SeriesCursor open(
        SeriesSnapshot region, Selection selection, ScanGuard guard) {
      if (label.isPresent()) {
        region.labelValues(label.get(), selection, guard, this::add);
      } else {
        region.labelNames(selection, guard, this::add);
      }
      return null;
    }

    @Override
    public void finish(ByteWriter out) {
      found.forEach(out::writeString);
    }

    private void add(String text) {
      if (found.add(text)) {
        budget.reserve(96 + text.length());
      }
    }
  }
}
