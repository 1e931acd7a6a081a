package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.lsm.file.PackedKeys;
import io.skerry.rows.NumberedTexts;
import io.skerry.series.ScanGuard;
import java.util.Arrays;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * The bytewise order of a table's texts. A flush places those that are new since the last, and
 * reads use what it leaves. Safe for any thread.
 */
final class KeyOrder {
  /** A pass over all ranks is quicker than sorting more than one in this many. */
  private static final int DENSE_DIVISOR = 16;

  /** No more text than this is spelled out at once. */
  private static final int RUN_BYTES = 2 << 20;

  /** What is left of some sorted numbers, and the text of the first. */
  private static final class Run {
    final ByteWriter head = new ByteWriter();
    final int[] numbers;
    int at;

    Run(int[] numbers) {
      this.numbers = numbers;
    }
  }

  private final NumberedTexts texts;

  /** By number, for the first texts. It is replaced, and never changed. */
  private volatile int[] ranks = {};

  KeyOrder(NumberedTexts texts) {
    this.texts = texts;
  }

  long heapBytes() {
    return (long) Integer.BYTES * ranks.length;
  }

  /** Ranks the texts below a number. */
  synchronized void extendTo(int count) {
    if (count > ranks.length) {
      int[] order = IntStream.range(0, count).toArray();
      sort(order, ScanGuard.NONE);
      int[] extended = new int[count];
      for (int rank = 0; rank < count; rank++) {
        extended[order[rank]] = rank;
      }
      ranks = extended;
    }
  }

  /** Puts distinct numbers in the order of their texts. It reads few but those without a rank. */
  void sort(int[] numbers, ScanGuard guard) {
    int[] known = ranks;
    int ranked = 0;
    for (int at = 0; at < numbers.length; at++) {
      int number = numbers[at];
      if (number < known.length) {
        numbers[at] = numbers[ranked];
        numbers[ranked++] = number;
      }
    }
    if (ranked == numbers.length) {
      sortByRank(numbers, known, guard);
      return;
    }
    guard.reserve((long) Integer.BYTES * numbers.length);
    int[] old = Arrays.copyOf(numbers, ranked);
    int[] added = Arrays.copyOfRange(numbers, ranked, numbers.length);
    sortByRank(old, known, guard);
    sortByBytes(added, guard);
    merge(old, added, numbers);
    guard.release((long) Integer.BYTES * numbers.length);
  }

  private void merge(int[] old, int[] added, int[] out) {
    ByteWriter text = new ByteWriter();
    ByteWriter scratch = new ByteWriter();
    int at = 0;
    for (int index = 0; index < added.length; index++) {
      if (at < old.length) {
        text.reset();
        texts.appendText(added[index], text);
        int end = firstAfter(text, old, at, scratch);
        System.arraycopy(old, at, out, at + index, end - at);
        at = end;
      }
      out[at + index] = added[index];
    }
    System.arraycopy(old, at, out, at + added.length, old.length - at);
  }

  private static void sortByRank(int[] numbers, int[] known, ScanGuard guard) {
    boolean dense = numbers.length > known.length / DENSE_DIVISOR;
    long bytes = dense ? (long) Integer.BYTES * known.length : (long) Long.BYTES * numbers.length;
    guard.reserve(bytes);
    if (dense) {
      sortByPlacing(numbers, known);
    } else {
      long[] ranked = new long[numbers.length];
      Arrays.setAll(ranked, at -> (long) known[numbers[at]] << Integer.SIZE | numbers[at]);
      Arrays.sort(ranked);
      Arrays.setAll(numbers, at -> (int) ranked[at]);
    }
    guard.release(bytes);
  }

  private static void sortByPlacing(int[] numbers, int[] ranks) {
    int[] byRank = new int[ranks.length];
    for (int number : numbers) {
      byRank[ranks[number]] = number + 1;
    }
    int at = 0;
    for (int placed : byRank) {
      if (placed != 0) {
        numbers[at++] = placed - 1;
      }
    }
  }

  private void sortByBytes(int[] numbers, ScanGuard guard) {
    guard.reserve((long) Integer.BYTES * numbers.length);
    Queue<Run> runs = new PriorityQueue<>((left, right) -> compare(left.head, right.head));
    for (int from = 0, to = 0; from < numbers.length; from = to) {
      int length = 0;
      while (to < numbers.length && length < RUN_BYTES) {
        length += texts.length(numbers[to++]);
      }
      Run run = new Run(sorted(Arrays.copyOfRange(numbers, from, to), length, guard));
      texts.appendText(run.numbers[0], run.head);
      runs.add(run);
    }
    int at = 0;
    while (runs.size() > 1) {
      Run run = runs.remove();
      numbers[at++] = run.numbers[run.at++];
      if (run.at < run.numbers.length) {
        run.head.reset();
        texts.appendText(run.numbers[run.at], run.head);
        runs.add(run);
      }
    }
    System.arraycopy(runs.element().numbers, runs.element().at, numbers, at, numbers.length - at);
    guard.release((long) Integer.BYTES * numbers.length);
  }

  private int[] sorted(int[] numbers, int length, ScanGuard guard) {
    long bytes = length + (PackedKeys.SORT_HEAP_PER_STRING + 2L * Integer.BYTES) * numbers.length;
    guard.reserve(bytes);
    ByteWriter spelled = new ByteWriter(length + Bytes.SHORT_COPY);
    int[] starts = new int[numbers.length + 1];
    for (int at = 0; at < numbers.length; at++) {
      texts.appendText(numbers[at], spelled);
      starts[at + 1] = spelled.size();
    }
    int[] order = new PackedKeys(spelled.array(), starts).sortedOrder();
    Arrays.setAll(order, at -> numbers[order[at]]);
    guard.release(bytes);
    return order;
  }

  private static int compare(ByteWriter left, ByteWriter right) {
    return Arrays.compareUnsigned(left.array(), 0, left.size(), right.array(), 0, right.size());
  }

  /** Gallops, so that merging many texts costs no more than a pass over all. */
  private int firstAfter(ByteWriter text, int[] sorted, int from, ByteWriter scratch) {
    int low = from;
    int high = sorted.length;
    for (long reach = 0; low < high; reach = 2 * reach + 1) {
      int at = (int) Math.min(low + reach, (low + high) >>> 1);
      scratch.reset();
      texts.appendText(sorted[at], scratch);
      if (compare(scratch, text) > 0) {
        high = at;
      } else {
        low = at + 1;
      }
    }
    return low;
  }
}
