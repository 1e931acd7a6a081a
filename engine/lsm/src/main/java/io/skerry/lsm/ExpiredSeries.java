package io.skerry.lsm;

import io.skerry.lsm.scan.MergingCursor;
import io.skerry.lsm.scan.Source;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Policy;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells whether a file or buffer still holds expired points, so that its index may list series of
 * which nothing is left. It looks each rule's series up, so a file that has been purged costs a
 * look-up for each rule, and not a pass over its series.
 */
final class ExpiredSeries {
  private final Cutoffs cutoffs;

  /** For each period, its series and the times that it has expired. */
  private final List<Selection> expiring = new ArrayList<>();

  ExpiredSeries(Cutoffs cutoffs) {
    this.cutoffs = cutoffs;
  }

  boolean anyIn(Source source, ScanGuard guard) {
    if (expiring.isEmpty()) {
      cutoffs.policies().forEach(this::add);
    }
    for (Selection selection : expiring) {
      SeriesCursor series = MergingCursor.open(List.of(source), selection, guard);
      while (series.next()) {
        if (cutoffs.of(series.key()) > selection.maxNanos()) {
          return true;
        }
      }
    }
    return false;
  }

  private void add(Policy policy) {
    add(List.of(), policy.periodMillis());
    policy.rules().forEach(rule -> add(rule.selector().compile().matchers(), rule.periodMillis()));
  }

  private void add(List<Matcher> matchers, long periodMillis) {
    long cutoff = cutoffs.nanosFor(periodMillis);
    if (cutoff != Cutoffs.NEVER) {
      expiring.add(new Selection(matchers, Long.MIN_VALUE, cutoff - 1, Selection.Need.LABELS));
    }
  }
}
