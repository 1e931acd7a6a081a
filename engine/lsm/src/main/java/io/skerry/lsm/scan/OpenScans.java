package io.skerry.lsm.scan;

import io.skerry.lsm.coding.IntList;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** The scans of those of some sources that have a selected key, oldest first. */
final class OpenScans {
  private final List<SourceScan> scans = new ArrayList<>();
  private final IntList sourceNumbers = new IntList();
  private final BitSet orderedSources = new BitSet();

  static OpenScans of(List<Source> sources, Selection selection, ScanGuard guard) {
    OpenScans open = new OpenScans();
    for (int number = 0; number < sources.size(); number++) {
      open.add(number, sources.get(number), selection, guard);
    }
    return open;
  }

  void add(int number, Source source, Selection selection, ScanGuard guard) {
    Optional<SourceScan> scan = source.scan(selection, guard);
    if (scan.isPresent()) {
      guard.admitKeys(scan.get().keyCount());
      scans.add(scan.get());
      sourceNumbers.add(number);
      orderedSources.set(number, source.isOrdered());
    }
  }

  /** See {@link SourceScan#keep}. These scans must not be used afterwards. */
  OpenScans keeping(ByteKeyTable keys, boolean members) {
    OpenScans kept = new OpenScans();
    kept.orderedSources.or(orderedSources);
    for (int at = 0; at < scans.size(); at++) {
      scans.get(at).keep(keys, members);
      if (scans.get(at).keyCount() > 0) {
        kept.scans.add(scans.get(at));
        kept.sourceNumbers.add(sourceNumbers.get(at));
      }
    }
    return kept;
  }

  List<SourceScan> list() {
    return scans;
  }

  boolean isEmpty() {
    return scans.isEmpty();
  }

  /** The place among the sources of the scan at a place in the {@link #list}. */
  int sourceOf(int scan) {
    return sourceNumbers.get(scan);
  }

  boolean isOrdered(int scan) {
    return orderedSources.get(sourceOf(scan));
  }

  /** With each key counted for every source that has it. */
  long keyCount() {
    return scans.stream().mapToLong(SourceScan::keyCount).sum();
  }

  boolean anyMatch(Predicate<SourceScan> test) {
    return scans.stream().anyMatch(test);
  }
}
