package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.IntList;
import io.skerry.rows.NumberedTexts;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * For each label that has few values in a table, the number of its value in every key. Readers
 * build it, for the names they ask about, so writing pays nothing for it. Safe for any thread.
 */
public final class LabelColumns {
  private static final int NAMES_MAX = 16;
  private static final int NAME_BYTES_MAX = 128;
  private static final int HEAP_PER_NAME = 320 + NAME_BYTES_MAX;

  /** A label has no column if its distinct values take more than these two allow. */
  private static final int VALUE_BYTES = 1 << 10;

  private static final int VALUE_BYTES_PER_KEY = 4;

  /** So many keys without the label are listed. */
  private static final int LACKING_MAX = 32;

  /** With no more values, each is tried in order to spare a look at every key. */
  private static final int TRIED_VALUES_MAX = 16;

  /**
   * A column. Its arrays may have room for more.
   *
   * @param size how many of the table's texts it covers
   * @param ofKey by the table's number, a number below {@code valueCount}
   * @param texts the values, each up to its place in {@code ends}
   * @param lacking the keys whose value is empty, or null if they are many
   */
  record Values(
      byte[] name,
      int size,
      char[] ofKey,
      int valueCount,
      byte[] texts,
      int[] ends,
      int @Nullable [] lacking) {
    /** Whether a matcher accepts every value but the empty one. */
    boolean allMatch(Matcher matcher) {
      for (int value = 0, start = 0; value < valueCount; start = ends[value++]) {
        if (ends[value] > start && !matcher.matches(texts, start, ends[value] - start)) {
          return false;
        }
      }
      return true;
    }

    Slice text(int value) {
      int start = value == 0 ? 0 : ends[value - 1];
      return new Slice(texts, start, ends[value] - start);
    }
  }

  private final Map<Slice, Builder> byName = new HashMap<>();
  private volatile long heapBytes;

  /** The columns as they were last extended, which readers find without the lock. */
  private volatile Values[] latest = {};

  public long heapBytes() {
    return heapBytes;
  }

  /** A label's column for the first texts of the table, or null if it has none. */
  @Nullable Values of(byte[] name, NumberedTexts texts, int count) {
    Values known = find(name);
    return known != null && known.size >= count ? known : extend(name, texts, count);
  }

  /** Whether readers have made the columns of these labels, which then cost little to extend. */
  boolean hasAll(List<byte[]> names) {
    for (byte[] name : names) {
      if (find(name) == null) {
        return false;
      }
    }
    return true;
  }

  private @Nullable Values find(byte[] name) {
    for (Values column : latest) {
      if (Arrays.equals(column.name, name)) {
        return column;
      }
    }
    return null;
  }

  /**
   * The few of the table's first keys that a selection rejects, if the columns that it has already
   * show that. Otherwise null. So matchers that every key of a fleet passes cost no look at any.
   */
  public @Nullable BitSet rejectedIfFew(Selection selection, NumberedTexts texts, int count) {
    BitSet rejected = new BitSet(0);
    List<Matcher> matchers = selection.matchers();
    for (int at = 0; at < matchers.size(); at++) {
      Matcher matcher = matchers.get(at);
      if (matcher.onMetricName()) {
        continue;
      }
      // A mark has no name, and no place among the labels.
      Values column = matcher.nameBytes().length == 0 ? null : find(matcher.nameBytes());
      if (column != null && column.valueCount <= TRIED_VALUES_MAX && column.size < count) {
        column = extend(matcher.nameBytes(), texts, count);
      }
      if (column == null || column.valueCount > TRIED_VALUES_MAX || !column.allMatch(matcher)) {
        return null;
      } else if (!matcher.matchesEmpty()) {
        if (column.lacking == null) {
          return null;
        }
        for (int key : column.lacking) {
          rejected.set(key);
        }
      }
    }
    return rejected;
  }

  private synchronized @Nullable Values extend(byte[] name, NumberedTexts texts, int count) {
    Builder column = byName.get(Slice.of(name));
    long others = heapBytes - (column == null ? 0 : column.heapBytes());
    if (column == null) {
      if (byName.size() == NAMES_MAX || name.length > NAME_BYTES_MAX) {
        return null;
      }
      column = new Builder();
      byName.put(Slice.of(name), column);
    }
    Values values = column.extendTo(count, name, texts);
    heapBytes = others + column.heapBytes();
    List<Values> all = new ArrayList<>(latest.length + 1);
    for (Values other : latest) {
      if (!Arrays.equals(other.name, name)) {
        all.add(other);
      }
    }
    if (values != null) {
      all.add(values);
    }
    latest = all.toArray(new Values[0]);
    return values;
  }

  private static final class Builder {
    private ByteKeyTable values = new ByteKeyTable();
    private char[] ofKey = {};
    private IntList ends = new IntList();
    private int @Nullable [] lacking = {};
    private int size;

    /** A young table has few keys for each value, so it is tried again once it has doubled. */
    private int givenUpAt;

    long heapBytes() {
      return HEAP_PER_NAME
          + values.heapBytes()
          + ends.heapBytes()
          + (long) Character.BYTES * ofKey.length;
    }

    @Nullable Values extendTo(int count, byte[] name, NumberedTexts texts) {
      if (count < 2L * givenUpAt) {
        return null;
      } else if (count > size && !addKeys(count, name, texts)) {
        values = new ByteKeyTable();
        ofKey = new char[0];
        ends = new IntList();
        lacking = new int[0];
        size = 0;
        givenUpAt = count;
        return null;
      }
      return new Values(name, size, ofKey, values.size(), values.arena(), ends.array(), lacking);
    }

    private boolean addKeys(int count, byte[] name, NumberedTexts texts) {
      if (count > ofKey.length) {
        ofKey = Arrays.copyOf(ofKey, count + count / 8);
      }
      long bytesMax = VALUE_BYTES + (long) VALUE_BYTES_PER_KEY * count;
      for (; size < count; size++) {
        if (texts.mayBeKey(size)) {
          Slice text = texts.valueOf(size, name);
          int value = values.intern(text.array(), text.offset(), text.end());
          if (value > Character.MAX_VALUE || values.heapBytes() > bytesMax) {
            return false;
          }
          ofKey[size] = (char) value;
          if (value == ends.size()) {
            ends.add(values.end(value));
          }
          if (text.length() == 0 && lacking != null) {
            lacking = lacking.length == LACKING_MAX ? null : with(lacking, size);
          }
        }
      }
      return true;
    }

    private static int[] with(int[] keys, int key) {
      int[] more = Arrays.copyOf(keys, keys.length + 1);
      more[keys.length] = key;
      return more;
    }
  }
}
