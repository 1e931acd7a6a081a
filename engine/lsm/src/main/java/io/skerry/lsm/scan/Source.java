package io.skerry.lsm.scan;

import io.skerry.series.LabelSink;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.retention.Selector;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** A buffer or a file, as scans see it. Immutable and safe to share between threads. */
public interface Source {
  /** Selects keys and metrics. Empty means that nothing here can match. */
  Optional<SourceScan> scan(Selection selection, ScanGuard guard);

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
