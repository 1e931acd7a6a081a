package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.rows.BatchBuilder;
import io.skerry.series.LabelSink;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Lapses;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Selector;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No listing names a series of which every point has expired, though its file still holds it. */
final class ExpiredLabelsTest {
  private static final long CLOCK_MILLIS = 1_000;
  private static final long NOW_NANOS = CLOCK_MILLIS * 1_000_000;

  /** With 50,000 points a scan sees the series' later chunks as one piece, of unknown end. */
  @ParameterizedTest
  @CsvSource({
    "true,  true,  1, false", "true,  true,  50000, false", "true,  false, 1, false",
    "false, true,  1, false", "false, true,  50000, false", "false, false, 1, false",
    "true,  true,  1, true", "true,  true,  50000, true", "false, true,  50000, true"
  })
  void anExpiredSeriesIsInNoListing(boolean byRule, boolean flushed, int points, boolean lapsed)
      throws IOException {
    BatchBuilder batch = new BatchBuilder().point("kept", Map.of("site", "new"), NOW_NANOS, 1);
    for (int time = 0; time < points; time++) {
      batch.point("gone", Map.of("site", "old", "extra", "x"), time, time);
    }
    Policy policy =
        byRule
            ? Policy.KEEP_ALL.withRule(Selector.of(List.of(Matcher.equal("site", "old"))), 10)
            : Policy.KEEP_ALL.withPeriod(10);
    Cutoffs cutoffs = new Cutoffs(List.of(policy), CLOCK_MILLIS);
    FileStore store = new Fixtures().start(LsmSettings.defaults());
    BufferSnapshot buffer = Fixtures.buffer(batch.build());
    SeriesSnapshot view =
        store.view(
            flushed ? List.of(store.flush(buffer, "f")) : List.of(),
            flushed ? List.of() : List.of(buffer),
            lapsed ? Cutoffs.NEVER : cutoffs.earliestNanos(),
            lapsed ? afterLapse(policy) : new Erasures(cutoffs, Tombstones.NONE),
            () -> {});

    Selection any = Selection.of(new Matcher(Matcher.Type.REGEX, "site", ".+"));
    for (Selection selection : List.of(Selection.of(), any)) {
      Selection labels = selection.withNeed(Selection.Need.LABELS);
      Set<String> found = new TreeSet<>();
      LabelSink sink = LabelSink.of(found::add);
      view.labelNames(labels, ScanGuard.NONE, sink);
      view.labelValues("site", labels, ScanGuard.NONE, sink);
      view.labelValues(Labels.METRIC_NAME, labels, ScanGuard.NONE, sink);
      // The series and cardinality endpoints count what this scan gives.
      for (SeriesCursor series = view.open(labels, ScanGuard.NONE); series.next(); ) {
        found.add(series.key().metric());
      }
      assertThat(found).containsExactly(Labels.METRIC_NAME, "kept", "new", "site");
    }
  }

  private static Erasures afterLapse(Policy policy) {
    Lapses lapses = new Lapses(List.of(new Lapses.Lapse(1, List.of(policy), CLOCK_MILLIS)));
    return new Erasures(
        Cutoffs.NONE, new TombstoneIndex(Tombstones.NONE), Ownership.WHOLE, new LapseIndex(lapses));
  }
}
