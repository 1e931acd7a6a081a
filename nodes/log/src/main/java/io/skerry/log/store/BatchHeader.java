package io.skerry.log.store;

import io.skerry.base.bytes.Bytes;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What precedes each group commit in a segment. Batches are numbered without gaps, and each is
 * synced before the next is written. So a bad batch with a later one behind it was damaged at rest,
 * while a bad last one may just be torn.
 *
 * <p>Behind the last batch lie bytes that writers chose: those of a torn batch, or what a reused
 * file held. So each start numbers its batches from a secret, which no look-alike can come near.
 *
 * @param length the bytes of {@link JournalRecord}s that follow
 */
record BatchHeader(long number, int length, int checksum) {
  static final int BYTES = 24;

  /** "SKJ" and the format's version. */
  private static final int MAGIC = 0x014A4B53;

  private static final int CHECKED_BYTES = BYTES - Integer.BYTES;

  static long firstNumber(RandomGenerator random) {
    return random.nextLong(1L << 48, 1L << 62);
  }

  /** Fills in the header of the batch that lies between two offsets. */
  static void stamp(byte[] array, int from, int to, long number, long generation) {
    int length = to - from - BYTES;
    Bytes.putInt(array, from, MAGIC);
    Bytes.putLong(array, from + 4, number);
    Bytes.putInt(array, from + 12, length);
    Bytes.putInt(array, from + 16, Bytes.crc32c(array, from + BYTES, length));
    Bytes.putInt(array, from + CHECKED_BYTES, checksum(array, from, generation));
  }

  /** Mixes the segment's generation in, so that what a reused file held before does not pass. */
  private static int checksum(byte[] array, int from, long generation) {
    return Bytes.crc32c(array, from, CHECKED_BYTES) ^ (int) generation;
  }

  /** The header at an offset, if there is a sound one. */
  static @Nullable BatchHeader at(byte[] array, int from, long generation) {
    if (array.length - from < BYTES
        || Bytes.getInt(array, from) != MAGIC
        || Bytes.getInt(array, from + CHECKED_BYTES) != checksum(array, from, generation)) {
      return null;
    }
    return new BatchHeader(
        Bytes.getLong(array, from + 4),
        Bytes.getInt(array, from + 12),
        Bytes.getInt(array, from + 16));
  }

  boolean recordsIntact(byte[] array, int from) {
    return length <= array.length - from - BYTES
        && Bytes.crc32c(array, from + BYTES, length) == checksum;
  }
}
