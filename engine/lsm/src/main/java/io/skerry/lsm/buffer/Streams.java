package io.skerry.lsm.buffer;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * The layout of stream records in a {@code long[]}. A <em>stream</em> is the rows with one key and
 * one schema. Its rows are dealt in turn to {@link #CHAINS} chains, so that a reader walking back
 * has that many cache misses under way instead of one.
 *
 * <p>Readers see records while the writer changes them. A head and the latest time only rise, so a
 * value newer than a reader's snapshot does no harm.
 */
final class Streams {
  static final int STRIDE = 5;
  static final int CHAINS = 4;

  private static final VarHandle SHARED = MethodHandles.arrayElementVarHandle(long[].class);
  private static final int KEY_AND_SCHEMA = 0;

  /** The hash in the high half, then the next row's chain, and the key's length in 16 bits. */
  private static final int HASH_TURN_LENGTH = 1;

  private static final int MAX_NANOS = 2;

  /** Two words, each with the addresses of two chains' newest rows. */
  private static final int HEADS = 3;

  private static final int TURN_SHIFT = 16;
  private static final long TURN_MASK = (CHAINS - 1L) << TURN_SHIFT;

  private Streams() {}

  static void initialize(
      long[] records, int stream, int keyStart, int keyLength, int schema, int hash) {
    int at = stream * STRIDE;
    records[at + KEY_AND_SCHEMA] = (long) keyStart << Integer.SIZE | schema;
    records[at + HASH_TURN_LENGTH] = (long) hash << Integer.SIZE | keyLength;
    records[at + MAX_NANOS] = Long.MIN_VALUE;
  }

  /** The chain that the next row joins. */
  static int turn(long[] records, int stream) {
    return (int) (records[stream * STRIDE + HASH_TURN_LENGTH] & TURN_MASK) >>> TURN_SHIFT;
  }

  /** Publishes a row that is already in the log. */
  static void addRow(long[] records, int stream, int address, long nanos) {
    int at = stream * STRIDE;
    int turn = turn(records, stream);
    records[at + HASH_TURN_LENGTH] ^= (long) (turn ^ ((turn + 1) % CHAINS)) << TURN_SHIFT;
    SHARED.setOpaque(records, at + MAX_NANOS, Math.max(nanos, records[at + MAX_NANOS]));
    int word = at + HEADS + (turn >> 1);
    int shift = (turn & 1) * Integer.SIZE;
    long others = records[word] & ~(0xFFFF_FFFFL << shift);
    SHARED.setRelease(records, word, others | (long) address << shift);
  }

  static int keyStart(long[] records, int stream) {
    return (int) (records[stream * STRIDE + KEY_AND_SCHEMA] >>> Integer.SIZE);
  }

  static int keyLength(long[] records, int stream) {
    return (char) records[stream * STRIDE + HASH_TURN_LENGTH];
  }

  static int schema(long[] records, int stream) {
    return (int) records[stream * STRIDE + KEY_AND_SCHEMA];
  }

  static int hash(long[] records, int stream) {
    return (int) (records[stream * STRIDE + HASH_TURN_LENGTH] >>> Integer.SIZE);
  }

  /** The address of a chain's newest row, or {@link RowLog#NO_ROW}. */
  static int head(long[] records, int stream, int chain) {
    long word = (long) SHARED.getAcquire(records, stream * STRIDE + HEADS + (chain >> 1));
    return (int) (word >>> ((chain & 1) * Integer.SIZE));
  }

  static long maxNanos(long[] records, int stream) {
    return (long) SHARED.getOpaque(records, stream * STRIDE + MAX_NANOS);
  }

  /** Reads both ends of a record, to bring it into the cache. */
  static int touch(long[] records, int stream) {
    return (int) (records[stream * STRIDE] + records[stream * STRIDE + STRIDE - 1]);
  }
}
