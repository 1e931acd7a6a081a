package io.skerry.lsm.wide;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.scan.LabelMemo;
import io.skerry.lsm.scan.MetricPart;
import io.skerry.lsm.scan.PartOutline;
import io.skerry.lsm.scan.RankedSet;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A wide scan's series: the selected keys that any of its sources has. A series' <em>place</em> is
 * its key's rank among them, so finding it takes no search.
 */
final class Places {
  /** With the cursor's own arrays. */
  private static final int HEAP_PER_SERIES = 96;

  private static final int HEAP_PER_WORD = 3 * Long.BYTES + Integer.BYTES;
  private static final int KEYS_BETWEEN_CHECKS = 256;

  private final WideScan scan;

  private final RankedSet chosen;

  /** A bit for each key that no further source need be asked about. */
  private final long[] closed;

  private final int[] keys;

  /** The open entries of the part at hand. */
  private int[] entries = {};

  static Places of(WideScan scan) {
    int words = Math.ceilDiv(scan.table.count(), Long.SIZE);
    scan.guard.reserve((long) HEAP_PER_WORD * words);
    long[] others = Arrays.copyOf(scan.others.toLongArray(), words);
    long[] chosen = new long[words];
    for (List<PartOutline> source : scan.sources) {
      for (PartOutline part : source) {
        part.addKeysTo(chosen, others);
      }
    }
    if (scan.testsKeys) {
      keepMatching(scan, chosen);
    }
    return new Places(scan, chosen);
  }

  private Places(WideScan scan, long[] bits) {
    this.scan = scan;
    chosen = new RankedSet(bits);
    closed = new long[bits.length];
    for (int word = 0; word < bits.length; word++) {
      closed[word] = ~bits[word];
    }
    scan.guard.reserve((long) HEAP_PER_SERIES * chosen.size());
    keys = chosen.members();
  }

  /** The series of some of these places, in new ones. */
  Places only(BitSet places) {
    scan.guard.reserve((long) HEAP_PER_WORD * closed.length);
    long[] kept = new long[closed.length];
    for (int place = places.nextSetBit(0); place >= 0; place = places.nextSetBit(place + 1)) {
      kept[keys[place] >>> 6] |= 1L << keys[place];
    }
    return new Places(scan, kept);
  }

  private static void keepMatching(WideScan scan, long[] chosen) {
    LabelMemo verdicts =
        scan.isNarrow
            ? null
            : LabelMemo.ofAscending(
                scan.table, namesIn(scan.selection), scan.usualCount, scan.guard);
    var spelled = new ByteWriter(0);
    int tested = 0;
    for (int word = 0; word < chosen.length; word++) {
      for (long left = chosen[word]; left != 0; left &= left - 1) {
        int key = Long.SIZE * word + Long.numberOfTrailingZeros(left);
        int verdict = verdicts == null ? LabelMemo.UNKNOWN : verdicts.get(key);
        if (verdict == LabelMemo.UNKNOWN) {
          if (++tested % KEYS_BETWEEN_CHECKS == 0) {
            scan.guard.check();
          }
          verdict = test(scan, key, verdicts, spelled);
        }
        chosen[word] ^= (1L - verdict) << key;
      }
    }
  }

  /** One if it matches, and else zero. */
  private static int test(
      WideScan scan, int key, @Nullable LabelMemo verdicts, ByteWriter spelled) {
    Slice text =
        verdicts == null ? scan.table.texts().text(key, spelled) : verdicts.standIn(key, spelled);
    int verdict = scan.selection.matchesKey(text.array(), text.offset(), text.length()) ? 1 : 0;
    if (verdicts != null) {
      verdicts.put(key, verdict);
    }
    return verdict;
  }

  private static List<byte[]> namesIn(Selection selection) {
    List<byte[]> names = new ArrayList<>();
    for (Matcher matcher : selection.matchers()) {
      if (!matcher.onMetricName()) {
        names.add(matcher.nameBytes());
      }
    }
    return names;
  }

  int count() {
    return keys.length;
  }

  /** By place. */
  int[] keys() {
    return keys;
  }

  int[] entries() {
    return entries;
  }

  /** A key's rank there is its place. */
  RankedSet chosen() {
    return chosen;
  }

  /** The part that has an outline's open keys. */
  MetricPart partOf(PartOutline outline) {
    return outline.forOpenKeys(closed, !scan.isNarrow);
  }

  /** Lists in {@link #entries} those of a part's that are open, and counts them. */
  int list(MetricPart part) {
    int size = part.count();
    int room = Math.min(size, keys.length) + 1;
    entries = entries.length < room ? new int[room] : entries;
    int[] keyOfEntry = part.keys();
    int[] open = entries;
    long[] unwanted = closed;
    int listed = 0;
    for (int entry = 0; entry < size; entry++) {
      int key = keyOfEntry[entry];
      open[listed] = entry;
      listed += (int) (~unwanted[key >>> 6] >>> key) & 1;
    }
    scan.guard.admitKeys(scan.isNarrow ? listed : size);
    return listed;
  }

  /** Closes the series whose time, by place, is at or after one. Says whether any stays open. */
  boolean closeFrom(long[] times, long nanos) {
    long anyOpen = 0;
    for (int word = 0; word < closed.length; word++) {
      long done = closed[word];
      for (long left = ~done; left != 0; left &= left - 1) {
        int key = Long.SIZE * word + Long.numberOfTrailingZeros(left);
        done |= times[chosen.rankOf(key)] >= nanos ? 1L << key : 0;
      }
      closed[word] = done;
      anyOpen |= ~done;
    }
    return anyOpen != 0;
  }
}
