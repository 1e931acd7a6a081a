package io.skerry.lsm.wide;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.scan.LabelMemo;
import io.skerry.lsm.scan.MetricPart;
import io.skerry.series.Matcher;
import io.skerry.series.Reservation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a wide scan's series as its cursor is opened, and gives each a <em>place</em> in the
 * order in which they are met. It must not be used after that, since it borrows an array of the
 * thread.
 */
final class Places {
  static final int NONE = -1;

  /** Each thread keeps four bytes for so many keys at most. */
  static final int KEYS_MAX = 1 << 20;

  /** With the cursor's own arrays, and the old ones while they grow. */
  private static final int HEAP_PER_SERIES = 80;

  private static final int KEYS_BETWEEN_CHECKS = 256;

  /** By key. It is never cleared: an element counts only if that place has the key. */
  private static final ThreadLocal<int[]> PLACE_OF_KEY = ThreadLocal.withInitial(() -> new int[0]);

  private final WideScan scan;
  private final Reservation memory;
  private final int[] placeOfKey;

  /** A bit for each key that no further source need be asked about. */
  private final long[] closed;

  private final boolean testsKeys;
  private final @Nullable LabelMemo verdicts;
  private final ByteWriter spelled = new ByteWriter();
  private int tested;

  private int[] keys;
  private int count;

  /** The open entries of the part at hand. */
  private int[] entries = {};

  Places(WideScan scan) {
    this.scan = scan;
    int keyCount = scan.table.count();
    if (PLACE_OF_KEY.get().length < keyCount) {
      PLACE_OF_KEY.set(new int[Math.min(KEYS_MAX, keyCount + keyCount / 4)]);
    }
    placeOfKey = PLACE_OF_KEY.get();
    scan.guard.reserve(keyCount / Byte.SIZE);
    closed = Arrays.copyOf(scan.others.toLongArray(), Math.ceilDiv(keyCount, Long.SIZE));
    int capacity = scan.usualCount + scan.usualCount / 16 + 4;
    memory = new Reservation(scan.guard);
    memory.growTo((long) HEAP_PER_SERIES * capacity);
    keys = new int[capacity];
    List<byte[]> names = new ArrayList<>();
    for (Matcher matcher : scan.selection.matchers()) {
      if (!matcher.onMetricName()) {
        names.add(matcher.nameBytes());
      }
    }
    testsKeys = !names.isEmpty();
    verdicts = testsKeys ? LabelMemo.of(scan.table, names, scan.usualCount, scan.guard) : null;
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

  /** Lists in {@link #entries} those of a part's that are selected and open, and counts them. */
  int list(MetricPart part) {
    int size = part.count();
    scan.guard.admitKeys(size);
    entries = entries.length < size ? new int[size] : entries;
    int[] keyOfEntry = part.keys();
    int[] open = entries;
    int listed = 0;
    for (int entry = 0; entry < size; entry++) {
      int key = keyOfEntry[entry];
      open[listed] = entry;
      listed += (int) (~closed[key >>> 6] >>> key) & 1;
    }
    return testsKeys ? keepMatching(keyOfEntry, listed) : listed;
  }

  private int keepMatching(int[] keyOfEntry, int listed) {
    int kept = 0;
    for (int at = 0; at < listed; at++) {
      int key = keyOfEntry[entries[at]];
      int known = verdicts == null ? LabelMemo.UNKNOWN : verdicts.get(key);
      if (known == 1 || find(key) != NONE || (known != 0 && test(key))) {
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
    Slice text = scan.table.texts().text(key, spelled);
    boolean matches = scan.selection.matchesKey(text.array(), text.offset(), text.length());
    if (verdicts != null) {
      verdicts.put(key, matches ? 1 : 0);
    }
    return matches;
  }

  void close(int key) {
    closed[key >>> 6] |= 1L << key;
  }

  /** A key's place, or {@link #NONE}. */
  int find(int key) {
    int place = placeOfKey[key];
    return place < count && keys[place] == key ? place : NONE;
  }

  /** Gives a key that has none the next place. */
  int add(int key) {
    if (count == keys.length) {
      memory.growTo(2L * HEAP_PER_SERIES * count);
      keys = Arrays.copyOf(keys, 2 * count);
    }
    keys[count] = key;
    placeOfKey[key] = count;
    return count++;
  }
}
