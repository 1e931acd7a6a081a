package io.skerry.lsm.scan;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntList;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one source has of one {@linkplain RevisionMarks revision}, under the keys of its series.
 *
 * <p>A merge lets the later source win. So it ranks revisions without knowing of them, if each
 * comes as sources of its own behind the lower ones. A file F and a buffer B that both have
 * revision 1 are read as F, B, F's revision 1 and B's revision 1.
 */
final class RevisionScan implements SourceScan {
  /** Each takes a scan's memory. A source with more is left to the {@link JoiningCursor}. */
  private static final int REVISIONS_MAX = 8;

  private final SourceScan scan;
  private final @Nullable KeyTable table;
  private final ScanGuard guard;

  /** The last result of {@link #numbersIn}, which must follow the order of the keys. */
  private int[] inTable = {};

  private @Nullable KeyTable tableOfNumbers;

  private RevisionScan(SourceScan scan, @Nullable KeyTable table, ScanGuard guard) {
    this.scan = scan;
    this.table = table;
    this.guard = guard;
  }

  /**
   * The same keys with no mark, in scans of rising rank. Null, and the scans stay as they are, if a
   * key has a mark of another kind.
   *
   * @param scans oldest first
   */
  static @Nullable List<SourceScan> ranked(List<SourceScan> scans, ScanGuard guard) {
    List<Revised> revised = new ArrayList<>();
    for (SourceScan scan : scans) {
      int[] marked = scan.marked();
      if (marked.length > 0) {
        guard.check();
        Revised found = scan.handsOver() ? Revised.of(scan, marked) : null;
        if (found == null) {
          return null;
        }
        revised.add(found);
      }
    }
    if (revised.isEmpty()) {
      return scans;
    }
    // A merge matches keys up by the numbers of its last scan's table.
    KeyTable newest = scans.getLast().table();
    Map<Integer, List<SourceScan>> byRevision = new TreeMap<>();
    for (Revised each : revised) {
      for (int revision : each.distinct.stream().toArray()) {
        byRevision
            .computeIfAbsent(revision, _ -> new ArrayList<>())
            .add(new RevisionScan(each.take(revision), newest, guard));
      }
    }
    List<SourceScan> ranked = new ArrayList<>(scans);
    ranked.removeIf(scan -> scan.keyCount() == 0);
    byRevision.values().forEach(ranked::addAll);
    return ranked;
  }

  /** A scan's marked keys: their ascending numbers, and the revision of each. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Revised(SourceScan scan, int[] numbers, int[] revisions, BitSet distinct) {
    static @Nullable Revised of(SourceScan scan, int[] marked) {
      var found = new Revised(scan, marked, new int[marked.length], new BitSet());
      SeriesKey key = new SeriesKey();
      for (int at = 0; at < marked.length; at++) {
        scan.key(marked[at], "", key);
        found.revisions[at] = RevisionMarks.of(key.bytes(), key.offset(), key.length());
        found.distinct.set(found.revisions[at]);
        if (found.revisions[at] == RevisionMarks.PLAIN) {
          return null;
        }
      }
      return found.distinct.cardinality() > REVISIONS_MAX ? null : found;
    }

    /** Takes a revision's keys out of the scan, which has lost those of the lower ones. */
    SourceScan take(int revision) {
      IntList taken = new IntList();
      for (int at = 0, gone = 0; at < numbers.length; at++) {
        if (revisions[at] < revision) {
          gone++;
        } else if (revisions[at] == revision) {
          taken.add(numbers[at] - gone);
        }
      }
      return scan.handOver(taken.toArray());
    }
  }

  @Override
  public int keyCount() {
    return scan.keyCount();
  }

  @Override
  public void key(int number, String metric, SeriesKey into) {
    scan.key(number, metric, into);
    into.set(metric, into.bytes(), into.offset(), into.length() - RevisionMarks.BYTES);
  }

  @Override
  public @Nullable KeyTable table() {
    return table;
  }

  @Override
  public int @Nullable [] numbersIn(KeyTable other) {
    guard.reserve((long) Integer.BYTES * keyCount());
    inTable = new int[keyCount()];
    tableOfNumbers = other;
    return findNumbers(other, inTable) ? inTable : null;
  }

  /** Returns false if the table lacks a series' unmarked key. */
  private boolean findNumbers(KeyTable other, int[] into) {
    SeriesKey key = new SeriesKey();
    for (int number = 0; number < into.length; number++) {
      key(number, "", key);
      into[number] = other.texts().tryFind(new Slice(key.bytes(), key.offset(), key.length()));
      if (into[number] < 0 || into[number] >= other.count()) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean mayHaveCopies() {
    return false;
  }

  /** Keys that end in the same mark are in the order of their series. */
  @Override
  public void sortKeys() {
    scan.sortKeys();
    if (tableOfNumbers != null) {
      findNumbers(tableOfNumbers, inTable);
    }
  }

  @Override
  public void startBatch(int from, int to) {
    scan.startBatch(from, to);
  }

  @Override
  public @Nullable Slice nextMetric() {
    return scan.nextMetric();
  }

  @Override
  public void listPieces(PieceSink sink) {
    scan.listPieces(sink);
  }

  @Override
  public void listLikelyPieces(PieceSink sink) {
    scan.listLikelyPieces(sink);
  }

  @Override
  public int spelling(int keyNumber) {
    return scan.spelling(keyNumber);
  }

  @Override
  public void offerLatest(LatestSink sink) {
    scan.offerLatest(sink);
  }

  @Override
  public boolean read(long handle, int weightMax, Column into) {
    return scan.read(handle, weightMax, into);
  }

  @Override
  public void readFrom(long handle, long instantNanos, Column into) {
    scan.readFrom(handle, instantNanos, into);
  }

  @Override
  public List<Stretch> split(long handle, int points) {
    return scan.split(handle, points);
  }
}
