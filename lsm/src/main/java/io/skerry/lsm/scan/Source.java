package io.skerry.lsm.scan;

import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import java.util.Optional;

/** A buffer or a file, as scans see it. Immutable and safe to share between threads. */
public interface Source {
  /** Selects keys and metrics. Empty means that nothing here can match. */
  Optional<SourceScan> scan(Selection selection, ScanGuard guard);
}
