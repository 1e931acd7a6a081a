package io.skerry.lsm.wide;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.scan.LabelMemo;
import io.skerry.lsm.scan.MetricPart;
import io.skerry.lsm.scan.PartOutline;
import io.skerry.series.Matcher;
import io.skerry.series.Reservation;
import io.skerry.series.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses a wide scan's series, and gives each a <em>place</em> in the order they are met. */
final class Places {
  static final int NONE = -1;

  /** With the cursor's own arrays, and the old ones while they grow. */
  private static final int HEAP_PER_SERIES = 96;

  private static final int KEYS_PER_PLACE_MAX = 16;
  private static final int KEYS_BETWEEN_CHECKS = 256;

  private final WideScan scan;
  private final Reservation memory;

  /** A bit for each key that no further source need be asked about, and each that has a place. */
  private final long[] closed;

  private final long[] placed;

  /**
   * Open addressing by key: one more than its place, or zero. It has the open keys of so many
   * places, and catches up only when a key comes again.
   */
  private int[] index = {};

  /** Takes over from that once so many of the table's keys have a place. */
  private int @Nullable [] byKey;

  private int indexed;
  private int indexSize;

  private final boolean testsKeys;
  private final @Nullable LabelMemo verdicts;
  private final ByteWriter spelled = new ByteWriter(0);
  private int tested;

  private int[] keys;
  private int count;

  /** The open entries of the part at hand. */
  private int[] entries = {};

  Places(WideScan scan) {
    this.scan = scan;
    int keyCount = scan.table.count();
    scan.guard.reserve(2L * keyCount / Byte.SIZE);
    closed = Arrays.copyOf(scan.others.toLongArray(), Math.ceilDiv(keyCount, Long.SIZE));
    placed = new long[closed.length];
    int capacity = scan.selectedCount + scan.selectedCount / 16 + 4;
    memory = new Reservation(scan.guard);
    memory.growTo((long) HEAP_PER_SERIES * capacity);
    keys = new int[capacity];
    testsKeys = scan.testsKeys;
    verdicts =
        testsKeys && !scan.isNarrow
            ? LabelMemo.of(scan.table, namesIn(scan.selection), scan.usualCount, scan.guard)
            : null;
  }

  /** None yet, for the keys that were open in others and had either no place or one of these. */
  Places(Places earlier, BitSet undone) {
    scan = earlier.scan;
    scan.guard.reserve(2L * Long.BYTES * earlier.closed.length);
    closed = earlier.closed.clone();
    placed = new long[closed.length];
    for (int place = undone.nextClearBit(0);
        place < earlier.count;
        place = undone.nextClearBit(place + 1)) {
      close(earlier.keys[place]);
    }
    memory = new Reservation(scan.guard);
    keys = new int[undone.cardinality() + 16];
    memory.growTo((long) HEAP_PER_SERIES * keys.length);
    testsKeys = earlier.testsKeys;
    verdicts = earlier.verdicts;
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
    return count;
  }

  /** By place. It may be too long, and {@link #add} may replace it. */
  int[] keys() {
    return keys;
  }

  int[] entries() {
    return entries;
  }

  /** The part that has an outline's open keys. Null if a read of few keys finds none cached. */
  @Nullable MetricPart partOf(PartOutline outline) {
    MetricPart part = outline.forOpenKeys(closed, !scan.isNarrow);
    if (part == null) {
      scan.obstacle = Outcome.UNLISTED_FOR_FEW;
    }
    return part;
  }

  /** Lists in {@link #entries} those of a part's that are selected and open, and counts them. */
  int list(MetricPart part) {
    int size = part.count();
    entries = entries.length < size ? new int[size] : entries;
    int[] keyOfEntry = part.keys();
    int[] open = entries;
    int listed = 0;
    for (int entry = 0; entry < size; entry++) {
      int key = keyOfEntry[entry];
      open[listed] = entry;
      listed += (int) (~closed[key >>> 6] >>> key) & 1;
    }
    scan.guard.admitKeys(scan.isNarrow ? listed : size);
    return testsKeys ? keepMatching(keyOfEntry, listed) : listed;
  }

  private int keepMatching(int[] keyOfEntry, int listed) {
    int kept = 0;
    for (int at = 0; at < listed; at++) {
      int key = keyOfEntry[entries[at]];
      int known = verdicts == null ? LabelMemo.UNKNOWN : verdicts.get(key);
      if (known == 1 || has(placed, key) || (known != 0 && test(key))) {
        entries[kept++] = entries[at];
      } else {
        close(key);
      }
    }
    return kept;
  }

  private boolean test(int key) {
    if (++tested % KEYS_BETWEEN_CHECKS == 0) {
      scan.guard.check();
    }
    Slice text =
        verdicts == null ? scan.table.texts().text(key, spelled) : verdicts.standIn(key, spelled);
    boolean matches = scan.selection.matchesKey(text.array(), text.offset(), text.length());
    if (verdicts != null) {
      verdicts.put(key, matches ? 1 : 0);
    }
    return matches;
  }

  void close(int key) {
    closed[key >>> 6] |= 1L << key;
  }

  private static boolean has(long[] bits, int key) {
    return (bits[key >>> 6] & 1L << key) != 0;
  }

  /** An open key's place, or {@link #NONE}. */
  int find(int key) {
    return has(placed, key) ? findPlaced(key) : NONE;
  }

  private int findPlaced(int key) {
    if (Long.SIZE * closed.length > KEYS_PER_PLACE_MAX * count && byKey == null) {
      return findByHash(key);
    } else if (byKey == null) {
      scan.guard.reserve((long) Integer.BYTES * Long.SIZE * closed.length);
      byKey = new int[Long.SIZE * closed.length];
      indexed = 0;
    }
    int[] places = byKey;
    for (; indexed < count; indexed++) {
      places[keys[indexed]] = indexed;
    }
    return places[key];
  }

  private int findByHash(int key) {
    for (; indexed < count; indexed++) {
      if (!has(closed, keys[indexed])) {
        if (2 * ++indexSize > index.length) {
          growIndex();
        }
        index[slotOf(keys[indexed])] = indexed + 1;
      }
    }
    return index[slotOf(key)] - 1;
  }

  private void growIndex() {
    int open = 0;
    for (int place = 0; place < count; place++) {
      open += has(closed, keys[place]) ? 0 : 1;
    }
    int[] old = index;
    index = new int[4 * Integer.highestOneBit(Math.max(open, indexSize))];
    for (int slot : old) {
      if (slot != 0) {
        index[slotOf(keys[slot - 1])] = slot;
      }
    }
  }

  /** The key's, or else a free one. */
  private int slotOf(int key) {
    int slot = (key * 0x9E37_79B1) >>> Integer.numberOfLeadingZeros(index.length - 1);
    while (index[slot] != 0 && keys[index[slot] - 1] != key) {
      slot = (slot + 1) & (index.length - 1);
    }
    return slot;
  }

  /** Gives a key that has none the next place. */
  int add(int key) {
    if (count == keys.length) {
      memory.growTo(2L * HEAP_PER_SERIES * count);
      keys = Arrays.copyOf(keys, 2 * count);
    }
    keys[count] = key;
    placed[key >>> 6] |= 1L << key;
    return count++;
  }
}
