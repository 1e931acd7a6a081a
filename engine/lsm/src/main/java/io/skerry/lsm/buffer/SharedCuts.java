package io.skerry.lsm.buffer;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Where a flush cuts the series that several streams of one key share. Each set of streams gives
 * its series other times, so eight streams can make a file store their times 128 times over. If
 * series are cut wherever the set of writing streams changes, all chunks between two cuts have one
 * run of times. That makes more chunks, so it is done only where it takes far less heap.
 */
final class SharedCuts {
  static final long[] NONE = {};

  // About the heap that each takes until the file is finished.
  private static final int HEAP_PER_RUN = 140;
  private static final int HEAP_PER_TIME = 15;
  private static final int HEAP_PER_CHUNK = 8;

  /** Small chunks are slower to read, until a merge joins them. */
  private static final double GAIN_MIN = 1.5;

  /** One that has a shared series. */
  private static final class Stream {
    final long hash;
    final long[] times;
    int series;

    Stream(long hash, long[] times) {
      this.hash = hash;
      this.times = times;
    }
  }

  private final IntFunction<long[]> timesOfStream;
  private final Int2ObjectHashMap<Stream> streams = new Int2ObjectHashMap<>();
  private final LongHashSet setsSeen = new LongHashSet();
  private long heapUncut;

  SharedCuts(IntFunction<long[]> timesOfStream) {
    this.timesOfStream = timesOfStream;
  }

  static long heapOfCut(int chunks) {
    return HEAP_PER_RUN + (long) HEAP_PER_CHUNK * chunks;
  }

  /** Takes in a series, by the numbers of the streams that write it. */
  void addSeries(int[] writers) {
    long set = 0;
    long times = 0;
    for (int number : writers) {
      Stream stream =
          streams.computeIfAbsent(
              number, _ -> new Stream(hashOf(number), timesOfStream.apply(number)));
      stream.series++;
      set += stream.hash;
      times += stream.times.length;
    }
    heapUncut += setsSeen.add(set) ? HEAP_PER_RUN + HEAP_PER_TIME * times : 0;
  }

  /** The ascending times at which chunks begin, or {@link #NONE}. */
  long[] choose() {
    if (setsSeen.size() < 2) {
      return NONE;
    }
    List<Stream> all = List.copyOf(streams.values());
    long[] times = all.stream().flatMapToLong(each -> Arrays.stream(each.times)).sorted().toArray();
    int count = 0;
    for (long time : times) {
      if (count == 0 || time != times[count - 1]) {
        times[count++] = time;
      }
    }
    long[] sets = new long[count];
    int[] chunks = new int[count];
    for (Stream stream : all) {
      for (long time : stream.times) {
        int at = Arrays.binarySearch(times, 0, count, time);
        sets[at] += stream.hash;
        chunks[at] += stream.series;
      }
    }
    long heapCut = (long) HEAP_PER_TIME * count;
    int cuts = 0;
    for (int at = 0; at < count; at++) {
      if (at == 0 || sets[at] != sets[at - 1]) {
        heapCut += heapOfCut(chunks[at]);
        times[cuts++] = times[at];
      }
    }
    return GAIN_MIN * heapCut < heapUncut ? Arrays.copyOf(times, cuts) : NONE;
  }

  /** Sums of these stand for sets. Two that are equal by chance cost only room. */
  private static long hashOf(int stream) {
    long hash = (stream + 1L) * 0x9E3779B97F4A7C15L;
    return (hash ^ hash >>> 29) * 0xBF58476D1CE4E5B9L;
  }
}
