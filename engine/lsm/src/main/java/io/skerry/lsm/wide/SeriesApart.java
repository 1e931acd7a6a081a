package io.skerry.lsm.wide;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.scan.CommonLabels;
import io.skerry.lsm.scan.KeysInSet;
import io.skerry.lsm.scan.PartOutline;
import io.skerry.lsm.scan.Source;
import io.skerry.lsm.scan.SourceScan;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.LabelSink;
import io.skerry.series.Matcher;
import io.skerry.series.Reservation;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * The series that a wide scan leaves to an ordinary one: those with a marked key, such as an HA
 * pair's or a revision's. The labels that they share keep that scan from selecting their
 * neighbours.
 */
final class SeriesApart {
  private static final int VALUES_MAX = 16;

  /** If more than this fraction of the series has marks, one scan of all is as quick. */
  private static final int FEW_DIVISOR = 4;

  private final WideScan scan;
  private final Reservation memory;
  private final CommonLabels labels;

  /** Each series' key without a mark, and the marked ones that have been met since. */
  private final ByteKeyTable keys = new ByteKeyTable();

  SeriesApart(WideScan scan) {
    this.scan = scan;
    memory = new Reservation(scan.guard);
    labels = new CommonLabels(VALUES_MAX, scan.guard);
  }

  /** Adds their keys, and all other marked ones, to a set. Returns false if they are too many. */
  boolean addKeysTo(BitSet others) {
    BitSet found = new BitSet();
    IntPredicate isMarked = scan.table.texts().markedKeys();
    addKeys(isMarked, found);
    found.andNot(others);
    ByteWriter spelled = new ByteWriter();
    SeriesKey key = new SeriesKey();
    for (int number = found.nextSetBit(0); number >= 0; number = found.nextSetBit(number + 1)) {
      scan.guard.admitKeys(1);
      Slice text = scan.table.texts().text(number, spelled);
      if (scan.selection.matchesKey(text.array(), text.offset(), text.length())) {
        Slice series = ReplicaMarks.seriesOf(text);
        add(series);
        labels.add(key.set(scan.metric, series.array(), series.offset(), series.length()));
        if (FEW_DIVISOR * keys.size() > scan.selectedCount + FEW_DIVISOR
            || keys.heapBytes() > scan.guard.batchBytes()) {
          return false;
        }
      }
    }
    if (!isEmpty()) {
      addKeys(new KeysInSet(scan.table.texts(), keys, scan.guard), found);
    }
    others.or(found);
    return true;
  }

  private void addKeys(IntPredicate test, BitSet found) {
    for (List<PartOutline> source : scan.sources) {
      for (PartOutline part : source) {
        int[] numbers = part.keys();
        for (int entry = 0, count = part.count(); entry < count; entry++) {
          if (test.test(numbers[entry])) {
            found.set(numbers[entry]);
          }
        }
      }
    }
  }

  private void add(Slice key) {
    memory.growTo(keys.heapBytesToAdd(key.length()));
    keys.intern(key.array(), key.offset(), key.end());
  }

  boolean isEmpty() {
    return keys.size() == 0;
  }

  /** The same sources, with only these series. */
  Function<Selection, List<Source>> in(Function<Selection, List<Source>> sources) {
    List<Matcher> shared = labels.matchers();
    return selection ->
        sources.apply(selection.and(shared)).stream()
            .<Source>map(source -> new Only(source, shared))
            .toList();
  }

  private final class Only implements Source {
    private final Source source;
    private final List<Matcher> shared;

    Only(Source source, List<Matcher> shared) {
      this.source = source;
      this.shared = shared;
    }

    @Override
    public Optional<SourceScan> scan(Selection selection, ScanGuard guard) {
      Optional<SourceScan> found = source.scan(selection.and(source.indexed(shared)), guard);
      found.ifPresent(this::narrow);
      return found.filter(each -> each.keyCount() > 0);
    }

    private void narrow(SourceScan selected) {
      selected.forEachMarked(
          key -> {
            if (keys.find(key.array(), key.offset(), ReplicaMarks.seriesOf(key).end()) >= 0) {
              add(key);
            }
          });
      selected.keep(keys, true);
    }

    @Override
    public boolean isOrdered() {
      return source.isOrdered();
    }

    @Override
    public void metrics(ScanGuard guard, LabelSink names) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void labelNames(ScanGuard guard, LabelSink names) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void labelValues(byte[] name, ScanGuard guard, LabelSink values) {
      throw new UnsupportedOperationException();
    }
  }
}
