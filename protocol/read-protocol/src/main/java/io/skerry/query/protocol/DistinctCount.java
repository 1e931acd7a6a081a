package io.skerry.query.protocol;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.Reservation;
import io.skerry.series.ScanGuard;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Counts distinct strings by keeping the lowest of their hashes (the k-minimum-values sketch). It
 * is exact below {@link #HASHES_MAX} strings, unless two share a hash, and has a standard error of
 * 1.6% from there on.
 */
final class DistinctCount {
  private static final int HASHES_MAX = 4096;
  private static final int HEAP_PER_HASH = 64;

  private final NavigableSet<Long> lowest = new TreeSet<>();
  private final Reservation memory;

  /** No higher hash can be among the lowest. */
  private long bound = Long.MAX_VALUE;

  DistinctCount(ScanGuard guard) {
    memory = new Reservation(guard);
  }

  void add(byte[] bytes, int from, int to) {
    add(Integer.toUnsignedLong(ByteKeyTable.hash(bytes, from, to)));
  }

  private void add(long hash) {
    if (hash < bound) {
      memory.growTo(HEAP_PER_HASH * (lowest.size() + 1L));
      if (lowest.add(hash) && lowest.size() > HASHES_MAX) {
        lowest.removeLast();
        bound = lowest.last();
      }
    }
  }

  long estimate() {
    return lowest.size() < HASHES_MAX
        ? lowest.size()
        : Math.round((HASHES_MAX - 1) / (lowest.last() / 0x1p32));
  }

  void write(ByteWriter out) {
    out.writeVarInt(lowest.size());
    lowest.forEach(out::writeVarLong);
  }

  void merge(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      add(in.readVarLong());
    }
  }
}
