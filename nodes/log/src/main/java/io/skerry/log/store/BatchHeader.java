package io.skerry.log.store;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What precedes each group commit in a segment. Batches are numbered without gaps, and each is
 * synced before the next is written. So a bad batch with a later one behind it was damaged at rest,
 * while a bad last one may just be torn.
 *
 * <p>From format level 5 each record has a header of its own, with its batch's number, so that
 * damage to one spares the others.
 *
 * <p>Behind the last batch lie bytes that writers chose: those of a torn batch, or what a reused
 * file held. So each start numbers its batches from a secret, which no look-alike can come near.
 *
 * @param length the bytes of {@link JournalRecord}s that follow
 * @param endsBatch false if another header of this batch comes next
 */
record BatchHeader(long number, int length, int checksum, boolean endsBatch) {
  static final int BYTES = 24;

  /** "SKJ" and the format's version. */
  private static final int MAGIC = 0x014A4B53;

  private static final int MAGIC_BEFORE_MORE = 0x024A4B53;
  private static final int CHECKED_BYTES = BYTES - Integer.BYTES;

  static long firstNumber(RandomGenerator random) {
    return random.nextLong(1L << 48, 1L << 62);
  }

  /** Has the header at one offset cover the records up to another. */
  static void cover(byte[] array, int from, int to) {
    Bytes.putInt(array, from + 12, to - from - BYTES);
  }

  /** Fills in the rest of the headers that {@link #cover} the batch between two offsets. */
  static void stamp(byte[] array, int from, int to, long number, long generation) {
    for (int at = from; at < to; ) {
      int length = Bytes.getInt(array, at + 12);
      int end = at + BYTES + length;
      Bytes.putInt(array, at, end == to ? MAGIC : MAGIC_BEFORE_MORE);
      Bytes.putLong(array, at + 4, number);
      Bytes.putInt(array, at + 16, Bytes.crc32c(array, at + BYTES, length));
      Bytes.putInt(array, at + CHECKED_BYTES, checksum(array, at, generation));
      at = end;
    }
  }

  /** Mixes the segment's generation in, so that what a reused file held before does not pass. */
  private static int checksum(byte[] array, int from, long generation) {
    return Bytes.crc32c(array, from, CHECKED_BYTES) ^ (int) generation;
  }

  /** The header at an offset, if there is a sound one. */
  static @Nullable BatchHeader at(byte[] array, int from, long generation) {
    if (array.length - from < BYTES
        || (Bytes.getInt(array, from) != MAGIC && Bytes.getInt(array, from) != MAGIC_BEFORE_MORE)
        || Bytes.getInt(array, from + CHECKED_BYTES) != checksum(array, from, generation)) {
      return null;
    }
    return new BatchHeader(
        Bytes.getLong(array, from + 4),
        Bytes.getInt(array, from + 12),
        Bytes.getInt(array, from + 16),
        Bytes.getInt(array, from) == MAGIC);
  }

  /** The same, if its records are sound too, and its number is at most so far beyond another. */
  static @Nullable BatchHeader soundAt(
      byte[] array, int from, long generation, long least, long mostBeyond) {
    BatchHeader header = at(array, from, generation);
    return header != null
            && header.number >= least
            && header.number <= least + mostBeyond
            && header.recordsIntact(array, from)
        ? header
        : null;
  }

  /** The number in the header after this one. */
  long nextNumber() {
    return endsBatch ? number + 1 : number;
  }

  ByteReader records(byte[] array, int from) {
    return new ByteReader(new Slice(array, from + BYTES, length));
  }

  boolean recordsIntact(byte[] array, int from) {
    return length <= array.length - from - BYTES
        && Bytes.crc32c(array, from + BYTES, length) == checksum;
  }
}
