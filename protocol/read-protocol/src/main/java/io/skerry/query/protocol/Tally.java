package io.skerry.query.protocol;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.Reservation;
import io.skerry.series.ScanGuard;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Counts byte strings in bounded memory. Once it is full it forgets all but the most frequent
 * quarter, so counts are exact for few strings, and otherwise may be low for rare ones.
 */
public final class Tally {
  private static final int STRINGS_MAX = 1 << 14;

  /** Three tallies must fit in one message. */
  private static final int BYTES_MAX = 16 << 20;

  /** A count, and the entry that ranks it. */
  private static final long HEAP_PER_COUNT = 72;

  /** A string and its count. */
  public record Entry(Slice text, long count) {}

  private final Reservation memory;
  private ByteKeyTable strings = new ByteKeyTable();
  private long[] counts = new long[16];

  Tally(ScanGuard guard) {
    memory = new Reservation(guard);
  }

  void add(byte[] bytes, int from, int to, long count) {
    if (isFull()) {
      List<Entry> kept = top(strings.size() / 4);
      clear();
      kept.forEach(
          entry -> put(entry.text.array(), entry.text.offset(), entry.text.end(), entry.count));
    }
    put(bytes, from, to, count);
  }

  boolean isFull() {
    return strings.size() >= STRINGS_MAX || textBytes() >= BYTES_MAX;
  }

  int textBytes() {
    return strings.start(strings.size());
  }

  private void put(byte[] bytes, int from, int to, long count) {
    memory.growTo(strings.heapBytesToAdd(to - from) + HEAP_PER_COUNT * strings.size());
    int number = strings.intern(bytes, from, to);
    if (number == counts.length) {
      counts = Arrays.copyOf(counts, 2 * number);
    }
    counts[number] += count;
  }

  void clear() {
    strings = new ByteKeyTable();
    Arrays.fill(counts, 0);
  }

  Stream<Entry> entries() {
    return IntStream.range(0, strings.size())
        .mapToObj(
            number ->
                new Entry(
                    new Slice(
                        strings.arena(),
                        strings.start(number),
                        strings.end(number) - strings.start(number)),
                    counts[number]));
  }

  /** The most frequent first, and equal counts in order of their bytes. */
  public List<Entry> top(int limit) {
    return top(entries(), limit);
  }

  static List<Entry> top(Stream<Entry> entries, int limit) {
    return entries
        .sorted(
            Comparator.comparingLong(Entry::count)
                .reversed()
                .thenComparing(Entry::text, Slice::compare))
        .limit(limit)
        .toList();
  }

  /** Writes the counts that may matter to a merge. */
  void write(ByteWriter out) {
    List<Entry> top = top(Cardinality.LIMIT_MAX);
    out.writeVarInt(top.size());
    for (Entry entry : top) {
      out.writeSized(entry.text);
      out.writeVarLong(entry.count);
    }
  }

  void merge(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      Slice text = in.readSized();
      add(text.array(), text.offset(), text.end(), in.readVarLong());
    }
  }
}
