package io.skerry.lsm;

import io.skerry.lsm.scan.SeriesCursors;
import io.skerry.lsm.scan.Source;
import io.skerry.series.ScanGuard;
import io.skerry.series.ScanScope;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Selector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells whether a file or buffer still holds expired points, so that its index may list series of
 * which nothing is left. It looks each rule's series up, so a file that has been purged costs a
 * look-up for each rule, and not a pass over its series. A rule that matches nothing in a file is
 * tried on it only once.
 */
final class ExpiredSeries {
  /** Rules come and go while a file stays open. */
  private static final int UNMATCHED_MAX = 256;

  private static final Selector EVERY_SERIES = new Selector(List.of());

  private final Cutoffs cutoffs;
  private final Map<Selector, Selection> compiled = new HashMap<>();

  ExpiredSeries(Cutoffs cutoffs) {
    this.cutoffs = cutoffs;
  }

  boolean anyIn(Part part, ScanGuard guard) {
    for (Policy policy : cutoffs.policies()) {
      if (anyIn(part, EVERY_SERIES, policy.periodMillis(), guard)) {
        return true;
      }
      for (Policy.Rule rule : policy.rules()) {
        if (anyIn(part, rule.selector(), rule.periodMillis(), guard)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean anyIn(Part part, Selector selector, long periodMillis, ScanGuard guard) {
    long cutoff = cutoffs.nanosFor(periodMillis);
    Source source = part.stored();
    Set<Selector> unmatched = source.unmatched();
    if (!part.beginsBefore().test(cutoff) || unmatched.contains(selector)) {
      return false;
    }
    Selection all = compiled.computeIfAbsent(selector, Selector::compile);
    try (ScanScope scope = new ScanScope(guard)) {
      if (source.scan(all, scope).isEmpty()) {
        if (unmatched.size() >= UNMATCHED_MAX) {
          unmatched.clear();
        }
        unmatched.add(selector);
        return false;
      }
      var expired =
          new Selection(all.matchers(), Long.MIN_VALUE, cutoff - 1, Selection.Need.LABELS);
      SeriesCursor series = SeriesCursors.open(List.of(source), expired, scope);
      while (series.next()) {
        if (cutoffs.of(series.key()) >= cutoff) {
          return true;
        }
      }
      return false;
    }
  }
}
