package io.skerry.lsm.scan;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.NumberedTexts;
import io.skerry.series.ScanGuard;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Remembers, for one scan, a result that depends only on some of a key's labels. So of a table's
 * keys that agree in those labels, mostly just the first is looked at, and none is spelled out.
 */
public final class LabelMemo {
  public static final int UNKNOWN = -1;

  /** The columns cover the whole table, which a scan of fewer keys does not repay. */
  private static final int KEYS_MIN = 32;

  private static final int TEXTS_PER_KEY_MAX = 16;
  private static final int SLOTS_MAX = 1 << 14;
  private static final int HEAP_PER_SLOT = Long.BYTES + Integer.BYTES;

  private static final int SLOTS_PER_KEY = 4;
  private static final int KEYS_PER_CACHE_LINE = 32;
  private static final char[] NO_COLUMN = {};

  private final NumberedTexts texts;
  private final List<byte[]> names;
  private final LabelColumns.Values[] columns;
  private final int slotBits;

  /**
   * One more than the {@link #codeOf code} whose result each slot has, or zero. Null if each code
   * has its own slot.
   */
  private final long @Nullable [] codes;

  /** One more than each slot's. */
  private final int[] results;

  /** In the usual case, of one or two labels and a slot for each code: their columns. */
  private final char @Nullable [] major;

  private final char[] minor;

  /** Zero for one label. */
  private final int minorCount;

  /** Keeps the touching reads from being dropped. */
  @SuppressWarnings("unused")
  private int touched;

  /** For a scan of so many of a table's keys, in any order. Null if it would not pay. */
  public static @Nullable LabelMemo of(
      KeyTable table, List<byte[]> labels, int keyCount, ScanGuard guard) {
    LabelMemo memo = ofAscending(table, labels, keyCount, guard);
    if (memo != null && isLargeShare(keyCount, table)) {
      memo.touchColumns();
    }
    return memo;
  }

  /** The same for one that meets them in the order of their numbers. */
  public static @Nullable LabelMemo ofAscending(
      KeyTable table, List<byte[]> labels, int keyCount, ScanGuard guard) {
    if (!labels.isEmpty()
        && (keyCount < KEYS_MIN
            || !guard.indexesLabels()
            || !(isLargeShare(keyCount, table) || table.columns().hasAll(labels)))) {
      return null;
    }
    List<byte[]> names = inOrderOfKeys(labels);
    var columns = new LabelColumns.Values[names.size()];
    long combinations = 1;
    for (int index = 0; index < columns.length; index++) {
      guard.check();
      var column = table.columns().of(names.get(index), table.texts(), table.count());
      if (column == null || combinations > Long.MAX_VALUE / (column.valueCount() + 1)) {
        return null;
      }
      columns[index] = column;
      combinations *= column.valueCount();
    }
    boolean allFit = combinations <= Math.min(SLOTS_MAX, (long) SLOTS_PER_KEY * keyCount);
    int slots = Math.clamp(allFit ? combinations : keyCount, 1, SLOTS_MAX);
    int slotBits = Integer.SIZE - Integer.numberOfLeadingZeros(slots - 1);
    guard.reserve((long) HEAP_PER_SLOT << slotBits);
    return new LabelMemo(table.texts(), names, columns, slotBits, allFit);
  }

  private static boolean isLargeShare(int keyCount, KeyTable table) {
    return table.count() <= (long) TEXTS_PER_KEY_MAX * keyCount;
  }

  private static List<byte[]> inOrderOfKeys(List<byte[]> names) {
    if (names.size() < 2) {
      return names;
    }
    var distinct = new TreeSet<byte[]>(Arrays::compareUnsigned);
    distinct.addAll(names);
    return List.copyOf(distinct);
  }

  private LabelMemo(
      NumberedTexts texts,
      List<byte[]> names,
      LabelColumns.Values[] columns,
      int slotBits,
      boolean allFit) {
    this.texts = texts;
    this.names = names;
    this.columns = columns;
    this.slotBits = slotBits;
    codes = allFit ? null : new long[1 << slotBits];
    results = new int[1 << slotBits];
    boolean isUsual = allFit && (columns.length == 1 || columns.length == 2);
    major = isUsual ? columns[0].ofKey() : null;
    minor = isUsual ? columns[columns.length - 1].ofKey() : NO_COLUMN;
    minorCount = columns.length == 2 ? columns[1].valueCount() : 0;
  }

  /** Pulls them into the processor's cache. */
  private void touchColumns() {
    int sum = 0;
    for (LabelColumns.Values column : columns) {
      for (int key = 0; key < column.size(); key += KEYS_PER_CACHE_LINE) {
        sum += column.ofKey()[key];
      }
    }
    touched = sum;
  }

  /** What it has reserved. */
  public long heapBytes() {
    return (long) HEAP_PER_SLOT << slotBits;
  }

  /** The result for a key of the table, or {@link #UNKNOWN}. */
  public int get(int key) {
    return major == null
        ? getByCode(codeOf(key))
        : results[major[key] * minorCount + minor[key]] - 1;
  }

  private int getByCode(long code) {
    int slot = slotOf(code);
    return codes == null || codes[slot] == code + 1 ? results[slot] - 1 : UNKNOWN;
  }

  /** A key that agrees with one of the table in the labels, and mostly has no others. */
  public Slice standIn(int key, ByteWriter scratch) {
    // A mark has no name, and no place among the labels.
    if (!names.isEmpty() && names.getFirst().length == 0) {
      return texts.text(key, scratch);
    }
    scratch.reset();
    for (int label = 0; label < columns.length; label++) {
      Slice value = columns[label].text(columns[label].ofKey()[key]);
      if (value.length() > 0) {
        scratch.writeSized(Slice.of(names.get(label)));
        scratch.writeSized(value);
      }
    }
    return scratch.slice();
  }

  /** Whether all keys agree in the labels. */
  public boolean isConstant() {
    return results.length == 1 && codes == null;
  }

  /** The result is not negative. */
  public void put(int key, int result) {
    long code = codeOf(key);
    if (codes != null) {
      codes[slotOf(code)] = code + 1;
    }
    results[slotOf(code)] = result + 1;
  }

  /** The same for two keys only if they agree in all the labels. */
  private long codeOf(int key) {
    long code = 0;
    for (LabelColumns.Values column : columns) {
      code = code * column.valueCount() + column.ofKey()[key];
    }
    return code;
  }

  /** While there are no more codes than slots, each has its own. */
  private int slotOf(long code) {
    long scatter = ((code >>> slotBits) * 0x9E37_79B9_7F4A_7C15L) >>> Integer.SIZE;
    return (int) (code + scatter) & (results.length - 1);
  }
}
