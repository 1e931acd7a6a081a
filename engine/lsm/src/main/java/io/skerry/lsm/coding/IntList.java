package io.skerry.lsm.coding;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** A growing, reusable list of unboxed ints. Growing leaves the former array as it was. */
public final class IntList {
  private static final int[] NONE = new int[0];

  private int[] array = NONE;
  private int size;

  /** Those of a function's first values that pass a test. */
  public static int[] filtered(int count, IntUnaryOperator values, IntPredicate test) {
    int[] kept = new int[count];
    int size = 0;
    for (int at = 0; at < count; at++) {
      kept[size] = values.applyAsInt(at);
      size += test.test(kept[size]) ? 1 : 0;
    }
    return Arrays.copyOf(kept, size);
  }

  /** A copy without the values at some ascending places. */
  public static int[] without(int[] values, int[] places) {
    int[] rest = new int[values.length - places.length];
    for (int gone = 0, from = 0; gone <= places.length; gone++) {
      int to = gone < places.length ? places[gone] : values.length;
      System.arraycopy(values, from, rest, from - gone, to - from);
      from = to + 1;
    }
    return rest;
  }

  public int size() {
    return size;
  }

  /** The backing array, which the next addition may replace. */
  public int[] array() {
    return array;
  }

  public int get(int index) {
    return array[index];
  }

  public void set(int index, int value) {
    array[index] = value;
  }

  public void add(int value) {
    if (size == array.length) {
      array = Arrays.copyOf(array, Math.max(8, 2 * size));
    }
    array[size++] = value;
  }

  /** Forgets all, and makes room for this many at once. */
  public void clearFor(int count) {
    size = 0;
    if (array.length < count) {
      array = new int[count];
    }
  }

  public void clear() {
    size = 0;
  }

  public int[] toArray() {
    return size == 0 ? NONE : Arrays.copyOf(array, size);
  }

  public long heapBytes() {
    return (long) Integer.BYTES * array.length;
  }

  /** The most heap that a list takes on its way to this size, old and new array together. */
  public static long heapBytesToHold(long count) {
    return 3 * Integer.BYTES * count;
  }
}
