package io.skerry.lsm.file;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Supplier;

/**
 * Cuts the keys of a merge's inputs into ascending ranges, each of which should make one file
 * within the heap limit. An input is open only while the ranges are among its keys, so the parts of
 * an earlier merge take their turns.
 */
final class KeyRanges {
  /** The heap is added up once in this many keys, and before a key with much data. */
  private static final int KEYS_PER_CHECK = 16;

  private static final int MUCH_DATA_BYTES = 4 << 10;

  private static final double HEAP_PER_INPUT_BYTE_MIN = 0.25;

  /** Leaves a range's file some room, so that it is seldom cut just before its end. */
  private static final double MARGIN = 1.1;

  /**
   * @param inputs those with keys in the range, oldest first
   * @param chunkHeapBytes what is left of the heap for the chunks of one file
   */
  record Range(KeyIndexWriter keys, List<MergeInput> inputs, long chunkHeapBytes) {
    static Range empty() {
      return new Range(new KeyIndexWriter(), List.of(), 0);
    }
  }

  private record Waiting(Supplier<FileMerge.Input> file, int order, byte[] firstKey) {}

  private final long heapBytes;
  private final long retainFromNanos;
  private final long retainToNanos;
  private final PriorityQueue<Waiting> waiting =
      new PriorityQueue<>(
          Comparator.comparing(Waiting::firstKey, Arrays::compareUnsigned)
              .thenComparingInt(Waiting::order));
  private final List<MergeInput> open = new ArrayList<>();
  private final MergeInput[] lowest;
  private double inputBytes;
  private long fileHeapBytes;

  /** Learnt from each range for the next, since short series shrink much when merged. */
  private double heapPerInputByte = FileWriter.HEAP_PER_BYTE;

  KeyRanges(
      List<Supplier<FileMerge.Input>> files,
      long retainFromNanos,
      long retainToNanos,
      long heapBytes) {
    this.retainToNanos = retainToNanos;
    this.heapBytes = heapBytes;
    this.retainFromNanos = retainFromNanos;
    lowest = new MergeInput[files.size()];
    for (int order = 0; order < files.size(); order++) {
      FileMerge.Input file = files.get(order).get();
      if (file.index().keyCount() > 0) {
        StringCursor key = new KeyIndex(file.index(), file.pages()).key(0);
        waiting.add(new Waiting(files.get(order), order, Arrays.copyOf(key.bytes(), key.length())));
      }
    }
  }

  boolean hasNext() {
    return !waiting.isEmpty() || open.stream().anyMatch(MergeInput::hasKeysLeft);
  }

  /** Ends the use of the last range, whose chunks took {@code lastChunkHeapBytes} in all. */
  Range next(long lastChunkHeapBytes, long fileBytes) {
    fileHeapBytes = FileWriter.HEAP_PER_BYTE * Math.min(fileBytes, heapBytes);
    if (inputBytes > 0) {
      heapPerInputByte =
          Math.max(HEAP_PER_INPUT_BYTE_MIN, MARGIN * lastChunkHeapBytes / inputBytes);
    }
    inputBytes = 0;
    Arrays.fill(lowest, null);
    open.removeIf(input -> !input.hasKeysLeft());
    open.forEach(MergeInput::startRange);
    KeyIndexWriter keys = new KeyIndexWriter();
    for (int count = findLowest(); count > 0; count = findLowest()) {
      int rank = keys.count();
      double bytes = 0;
      for (int at = 0; at < count; at++) {
        bytes += lowest[at].nextKeyDataBytes();
      }
      if (rank > 0
          && (rank % KEYS_PER_CHECK == 1 || bytes > MUCH_DATA_BYTES)
          && isFull(keys, inputBytes + bytes)) {
        break;
      }
      inputBytes += bytes;
      lowest[0].addNextKeyTo(keys);
      for (int at = 0; at < count; at++) {
        lowest[at].takeKey(rank);
      }
    }
    List<MergeInput> inputs = open.stream().filter(MergeInput::hasKeysInRange).toList();
    return new Range(keys, inputs, Math.max(room() / 2, room() - keyHeapBytes(keys)));
  }

  /** Finds the inputs whose next key is the lowest of all, and returns their count. */
  private int findLowest() {
    int count = findLowestOpen();
    while (!waiting.isEmpty() && (count == 0 || isReached(waiting.element().firstKey))) {
      Waiting next = waiting.remove();
      open.add(new MergeInput(next.file.get(), next.order, retainFromNanos, retainToNanos));
      open.sort(Comparator.comparingInt(input -> input.order));
      count = findLowestOpen();
    }
    return count;
  }

  private boolean isReached(byte[] key) {
    return lowest[0].compareNextKey(key, key.length) >= 0;
  }

  private int findLowestOpen() {
    int count = 0;
    for (int at = 0; at < open.size(); at++) {
      MergeInput input = open.get(at);
      if (input.hasKeysLeft()) {
        int comparison = count == 0 ? 0 : input.compareNextKey(lowest[0]);
        if (comparison <= 0) {
          count = comparison < 0 ? 0 : count;
          lowest[count++] = input;
        }
      }
    }
    return count;
  }

  private boolean isFull(KeyIndexWriter keys, double bytes) {
    long keyBytes = keyHeapBytes(keys);
    return keyBytes + Math.max(keyBytes, (long) (bytes * heapPerInputByte)) >= room();
  }

  private long keyHeapBytes(KeyIndexWriter keys) {
    long bytes = keys.heapBytes();
    for (int at = 0; at < open.size(); at++) {
      bytes += open.get(at).rangeHeapBytes();
    }
    return bytes;
  }

  /**
   * The heap that the open indexes leave for the output, or that a file of the wanted size takes.
   */
  private long room() {
    long room = heapBytes;
    for (int at = 0; at < open.size(); at++) {
      room -= open.get(at).index.heapBytes();
    }
    return Math.min(fileHeapBytes, Math.max(room, heapBytes / 4));
  }
}
