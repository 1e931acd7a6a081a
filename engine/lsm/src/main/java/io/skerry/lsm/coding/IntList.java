package io.skerry.lsm.coding;

import java.util.Arrays;

/** A growing, reusable list of unboxed ints. Growing leaves the former array as it was. */
public final class IntList {
  private static final int[] NONE = new int[0];

  private int[] array = NONE;
  private int size;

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
