package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.rows.BatchBuilder;
import io.skerry.series.LabelSink;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesSnapshot;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Selector;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** No look-up names a series that has lost all its points, whatever its range. */
final class DeletedLabelsTest {
  private static final long MILLI = 1_000_000;
  private static final Selector GONE = Selector.of(List.of(Matcher.equal("customer", "gone")));
  private static final Tombstones OF_THE_LATER =
      Tombstones.NONE.with(1, new Deletion(List.of(GONE), 800 * MILLI, 1000 * MILLI), 1);

  @Test
  void afterTwoDeletes() throws IOException {
    Tombstones both = OF_THE_LATER.with(2, new Deletion(List.of(GONE), 0, 200 * MILLI), 1);
    assertThat(customersInTheMiddle(Cutoffs.NONE, both)).containsExactly("kept");
  }

  @Test
  void afterOnePointExpiredAndTheOtherWasDeleted() throws IOException {
    var cutoffs = new Cutoffs(List.of(Policy.KEEP_ALL.withRule(GONE, 800)), 1000);
    assertThat(customersInTheMiddle(cutoffs, OF_THE_LATER)).containsExactly("kept");
  }

  @Test
  void afterADeleteThatEndsBeforeTheRange() throws IOException {
    Tombstones all = Tombstones.NONE.with(1, new Deletion(List.of(GONE), 0, 1000 * MILLI), 1);
    assertThat(customers(Cutoffs.NONE, all, 1500 * MILLI, 2500 * MILLI)).containsExactly("kept");
  }

  @Test
  void butOneWithAPointLeftInTheRangeIsNamed() throws IOException {
    assertThat(customers(Cutoffs.NONE, OF_THE_LATER, 100 * MILLI, 600 * MILLI))
        .containsExactly("gone", "kept");
  }

  @Test
  void norIsTheMetricsLabelListedWhenNoSeriesIsLeft() throws IOException {
    var batch = new BatchBuilder().point("bill", Map.of("customer", "gone"), 900 * MILLI, 1);
    FileStore store = new Fixtures().start(LsmSettings.defaults());
    List<FileInfo> files = List.of(store.flush(Fixtures.buffer(batch.build()), "f"));
    var erasures = new Erasures(Cutoffs.NONE, OF_THE_LATER);
    Set<String> found = new TreeSet<>();
    store
        .view(files, List.of(), Long.MIN_VALUE, erasures, () -> {})
        .labelNames(
            Selection.of().withNeed(Selection.Need.LABELS),
            ScanGuard.NONE,
            LabelSink.of(found::add));
    assertThat(found).isEmpty();
  }

  private static Set<String> customersInTheMiddle(Cutoffs cutoffs, Tombstones tombstones)
      throws IOException {
    return customers(cutoffs, tombstones, 400 * MILLI, 600 * MILLI);
  }

  private static Set<String> customers(
      Cutoffs cutoffs, Tombstones tombstones, long fromNanos, long toNanos) throws IOException {
    BatchBuilder batch = new BatchBuilder();
    for (long millis : List.of(100L, 900L)) {
      batch.point("bill", Map.of("customer", "gone"), millis * MILLI, 1);
    }
    for (long millis : List.of(500L, 2000L)) {
      batch.point("bill", Map.of("customer", "kept"), millis * MILLI, 1);
    }
    FileStore store = new Fixtures().start(LsmSettings.defaults());
    SeriesSnapshot view =
        store.view(
            List.of(store.flush(Fixtures.buffer(batch.build()), "f")),
            List.of(),
            cutoffs.earliestNanos(),
            new Erasures(cutoffs, tombstones),
            () -> {});
    Set<String> found = new TreeSet<>();
    for (List<Matcher> matchers : List.of(List.of(Matcher.metric("bill")), List.<Matcher>of())) {
      var selection = new Selection(matchers, fromNanos, toNanos, Selection.Need.LABELS);
      view.labelValues("customer", selection, ScanGuard.NONE, LabelSink.of(found::add));
    }
    return found;
  }
}
