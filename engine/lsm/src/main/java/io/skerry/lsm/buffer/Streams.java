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
  static final int STRIDE = 4;
  static final int CHAINS = 4;

  private static final VarHandle SHARED = MethodHandles.arrayElementVarHandle(long[].class);
  private static final int KEY_AND_SCHEMA = 0;

  private static final int MAX_NANOS = 1;

  /**
   * Two words, each with the addresses of two chains' newest rows. Addresses leave the top bit of
   * each word free, and those two bits say which chain the next row joins.
   */
  private static final int HEADS = 2;

  // Links each access before it is compiled, as in Bytes.
  static {
    long[] records = new long[STRIDE];
    addRow(records, 0, head(records, 0, 0), maxNanos(records, 0));
  }

  private Streams() {}

  /** The key is a number of the table, and the schema one of the buffer's own. */
  static void initialize(long[] records, int stream, int key, int schema) {
    int at = stream * STRIDE;
    records[at + KEY_AND_SCHEMA] = (long) key << Integer.SIZE | schema;
    records[at + MAX_NANOS] = Long.MIN_VALUE;
  }

  /** The chain that the next row joins. Each row flips the top bit of its word, in turn. */
  static int turn(long[] records, int stream) {
    long first = records[stream * STRIDE + HEADS];
    long second = records[stream * STRIDE + HEADS + 1];
    return (int) ((first ^ second) >>> 63 << 1 | second >>> 63);
  }

  /** Publishes a row that is already in the log. */
  static void addRow(long[] records, int stream, int address, long nanos) {
    int at = stream * STRIDE;
    int turn = turn(records, stream);
    SHARED.setOpaque(records, at + MAX_NANOS, Math.max(nanos, records[at + MAX_NANOS]));
    int word = at + HEADS + (turn >> 1);
    int shift = (turn & 1) * Integer.SIZE;
    long others = (records[word] ^ Long.MIN_VALUE) & ~((long) Integer.MAX_VALUE << shift);
    SHARED.setRelease(records, word, others | (long) address << shift);
  }

  static boolean isOf(long[] records, int stream, int key, int schema) {
    return records[stream * STRIDE + KEY_AND_SCHEMA] == ((long) key << Integer.SIZE | schema);
  }

  static int key(long[] records, int stream) {
    return (int) (records[stream * STRIDE + KEY_AND_SCHEMA] >>> Integer.SIZE);
  }

  static int schema(long[] records, int stream) {
    return (int) records[stream * STRIDE + KEY_AND_SCHEMA];
  }

  /** The address of a chain's newest row, or {@link RowLog#NO_ROW}. */
  static int head(long[] records, int stream, int chain) {
    long word = (long) SHARED.getAcquire(records, stream * STRIDE + HEADS + (chain >> 1));
    return (int) (word >>> ((chain & 1) * Integer.SIZE)) & Integer.MAX_VALUE;
  }

  static long maxNanos(long[] records, int stream) {
    return (long) SHARED.getOpaque(records, stream * STRIDE + MAX_NANOS);
  }

  /** Reads both ends of a record, to bring it into the cache. */
  static int touch(long[] records, int stream) {
    return (int) (records[stream * STRIDE] + records[stream * STRIDE + STRIDE - 1]);
  }
}
