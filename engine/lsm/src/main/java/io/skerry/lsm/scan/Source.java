package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.series.LabelSink;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.retention.Selector;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A buffer or a file, as scans see it. Immutable and safe to share between threads. */
public interface Source {
  /** Selects keys and metrics. Empty means that nothing here can match. */
  Optional<SourceScan> scan(Selection selection, ScanGuard guard);

  /**
   * All its series of a metric, to be read in a selection's range whatever its matchers. Null if it
   * cannot give them so, as when the table lacks a key. Blocks.
   */
  default @Nullable List<PartOutline> partsOf(
      Slice metric, Selection range, KeyChoice keys, ScanGuard guard) {
    return null;
  }

  /** Those of some matchers that would make a scan cheaper, and build no index. */
  default List<Matcher> indexed(List<Matcher> matchers) {
    return matchers;
  }

  /**
   * Whether its writes are from before format level 6, and so take part in {@code WriteContests}.
   */
  default boolean isOrdered() {
    return false;
  }

  /** Where readers note the selectors that match none of its series, for as long as it is open. */
  default Set<Selector> unmatched() {
    return new HashSet<>();
  }

  /** Reports every metric name, maybe repeatedly. */
  void metrics(ScanGuard guard, LabelSink names);

  /** Reports every label name in the keys, maybe repeatedly. */
  void labelNames(ScanGuard guard, LabelSink names);

  /** Reports every value that a label has in the keys, maybe repeatedly. */
  void labelValues(byte[] name, ScanGuard guard, LabelSink values);
}
