package io.skerry.rows;

import io.skerry.base.bytes.Slice;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToLongFunction;
import java.util.function.UnaryOperator;

/**
 * One request's rows in the order they were sent, each with its key's {@link KeyDigest}. Neighbours
 * may share one copy of a key. Most keys are never read, as they travel as numbers, so one may be
 * kept in the form in which it was sent, or {@linkplain AbridgedKeys abridged}. Immutable.
 */
public final class RoutedRows {

  // A row's words. The first two are those of its key's digest.
  static final int LOW = 0;
  static final int HIGH = 1;
  static final int NANOS = 2;

  /** Where the key's text starts, above the partition as it was when the row was parsed. */
  static final int TEXT = 3;

  /** Where the values start, above their length, above the length of a key's text as sent or 0. */
  static final int VALUES = 4;

  static final int WORDS = 5;

  /** In the second word: the row has the same copy of its key as the one before it. */
  static final long SHARES_KEY = 1L << Rows.KEY_BITS;

  /** Follows the last row's bytes, so that they can be read by whole words. */
  static final int SLACK_BYTES = 32;

  static final int HEAP_PER_ROW = WORDS * Long.BYTES + Integer.BYTES;

  /** With this much for a shared key, a row's size covers the heap that it takes. */
  private static final int SHARED_KEY_BYTES = HEAP_PER_ROW - Rows.HEADER_BYTES;

  /** A schema's objects and its place in the list. */
  static final int HEAP_PER_SCHEMA = 80;

  /** The most that a row needs besides body and schema: a version byte and two varints. */
  static final int FRAMING_BYTES = 8;

  static final long[] NO_ENTRIES = {};

  private final byte[] bodies;

  /** Holds the keys that are as they were sent. It is the request's own body, or the bodies. */
  private final byte[] sent;

  private final long[] words;
  private final int[] schemaIndexes;
  private final long[] entries;
  private final Schema[] schemas;
  private final int points;
  private final long bytes;
  private final Partitioner partitioner;
  private final UnaryOperator<Slice> keyOfSent;

  /** The heap that {@link #keyOfSent} keeps alive. */
  private final long keyHeapBytes;

  private final boolean packsKeys;

  RoutedRows(
      byte[] bodies,
      byte[] sent,
      long[] words,
      int[] schemaIndexes,
      long[] entries,
      Schema[] schemas,
      int points,
      long bytes,
      Partitioner partitioner,
      UnaryOperator<Slice> keyOfSent,
      long keyHeapBytes,
      boolean packsKeys) {
    this.packsKeys = packsKeys;
    this.bodies = bodies;
    this.sent = sent;
    this.words = words;
    this.schemaIndexes = schemaIndexes;
    this.entries = entries;
    this.schemas = schemas;
    this.points = points;
    this.bytes = bytes;
    this.partitioner = partitioner;
    this.keyOfSent = keyOfSent;
    this.keyHeapBytes = keyHeapBytes;
  }

  /** The rows of a batch, whatever their regions. */
  public static RoutedRows of(Slice batch, Partitioner partitioner) {
    return of(batch, partitioner, "");
  }

  /** See {@link RowsBuilder#setReplicaLabel}. */
  public static RoutedRows of(Slice batch, Partitioner partitioner, String replicaLabel) {
    RowsBuilder builder = new RowsBuilder(partitioner);
    builder.setReplicaLabel(replicaLabel);
    BatchReader rows = new BatchReader();
    rows.reset(batch);
    while (rows.next()) {
      byte[] array = rows.array();
      int body = rows.bodyOffset();
      builder.add(
          rows.schema(),
          rows.schema().size(),
          new Slice(array, Rows.keyOffset(body), Rows.keyLength(array, body)),
          Rows.timestamp(array, body),
          new Slice(array, Rows.valuesOffset(array, body), Rows.valuesLength(array, body)));
    }
    return builder.build();
  }

  /**
   * The heap that they keep alive. With a new measurement in each line it is ten times the text.
   */
  @SuppressWarnings("ReferenceEquality") // One array may be both.
  public long heapBytes() {
    long heap = bodies.length + keyHeapBytes + (long) HEAP_PER_ROW * count();
    heap += (long) Long.BYTES * entries.length + (sent == bodies ? 0 : sent.length);
    for (Schema schema : schemas) {
      heap += HEAP_PER_SCHEMA + schema.bytes().length();
    }
    return heap;
  }

  public int count() {
    return schemaIndexes.length;
  }

  public int points() {
    return points;
  }

  public Partitioner partitioner() {
    return partitioner;
  }

  /** Rows without partition labels may have begun to spread since they were parsed. */
  public int partition(int row) {
    int parsed = (int) words[WORDS * row + TEXT];
    return parsed != 0 || !partitioner.spreads() ? parsed : partitioner.partitionOf(key(row));
  }

  /** This may cost as much as parsing the row did. */
  public Slice key(int row) {
    Slice text = new Slice(texts(row), textOffset(row), textLength(row));
    return sentLength(row) == 0 ? text : keyOfSent.apply(text);
  }

  /** Pulls a row's key and values into the processor's cache, if the caller keeps the result. */
  public int warm(int row) {
    int text = textOffset(row);
    int length = textLength(row);
    byte[] texts = texts(row);
    return texts[text]
        + texts[text + length / 2]
        + texts[text + length]
        + bodies[valuesOffset(row)];
  }

  public int keyLength(int row) {
    return (int) words[WORDS * row + HIGH] & Rows.MAX_KEY_BYTES;
  }

  /** What a {@link NumberCache} had of the key, if its parser has looked there. */
  public long keyEntry(int row) {
    return entries.length == 0 ? NumberCache.UNKNOWN : entries[row];
  }

  /** See {@link KeyDigest#low}. */
  public long keyHashLow(int row) {
    return words[WORDS * row + LOW];
  }

  /** The top 40 bits of the high half. The others are zero. */
  public long keyHashHigh(int row) {
    return words[WORDS * row + HIGH] & Digests.HASH_MASK;
  }

  public long nanos(int row) {
    return words[WORDS * row + NANOS];
  }

  /** The array that holds every row's values. */
  public byte[] bodies() {
    return bodies;
  }

  /** Where a row's {@link Values} start in {@link #bodies}. */
  public int valuesOffset(int row) {
    return (int) (words[WORDS * row + VALUES] >>> Integer.SIZE);
  }

  public int valuesLength(int row) {
    return (int) words[WORDS * row + VALUES] >>> Rows.KEY_BITS;
  }

  public Slice values(int row) {
    return new Slice(bodies, valuesOffset(row), valuesLength(row));
  }

  /** It may list a schema twice. */
  public Schema[] schemas() {
    return schemas;
  }

  /** For each row, its schema's place in {@link #schemas}. */
  public int[] schemaIndexes() {
    return schemaIndexes;
  }

  public Schema schema(int row) {
    return schemas[schemaIndexes[row]];
  }

  /** The sum of the rows' {@link #bytes(int)}. */
  public long bytes() {
    return bytes;
  }

  /** The size of a row's body. A key counts for little if the row before this one shares it. */
  public int bytes(int row) {
    return bytes(keyLength(row), (words[WORDS * row + HIGH] & SHARES_KEY) != 0, valuesLength(row));
  }

  static int bytes(int keyLength, boolean shared, int valuesLength) {
    return Rows.HEADER_BYTES
        + (shared ? Math.min(keyLength, SHARED_KEY_BYTES) : keyLength)
        + valuesLength;
  }

  /**
   * What a row counts for on its way to a storage node: at least a third of its body and schema
   * together. Rows mostly share their schemas, so one of ordinary size adds nothing to the body.
   */
  public int weight(int row) {
    int body = bytes(row);
    return Math.max(body, schema(row).bytes().length() - body);
  }

  /** The size of a row with its schema spelled out. It takes no more in a frame or an entry. */
  public int spelledBytes(int row) {
    return FRAMING_BYTES + bytes(row) + schema(row).bytes().length();
  }

  /** The same rows, with or without {@link #packsKeys}. */
  public RoutedRows withPackedKeys(boolean packs) {
    return with(bodies, sent, words, schemaIndexes, packs);
  }

  /**
   * Whether they must be sent as {@link PackedTexts}, since spelled out they may fit no message.
   */
  public boolean packsKeys() {
    return packsKeys;
  }

  /** A copy in which some rows have other times. */
  public RoutedRows withNanos(BitSet rows, IntToLongFunction nanosOfRow) {
    long[] changed = words.clone();
    for (int row = -1; (row = rows.nextSetBit(row + 1)) >= 0; ) {
      changed[WORDS * row + NANOS] = nanosOfRow.applyAsLong(row);
    }
    return with(bodies, sent, changed, schemaIndexes, packsKeys);
  }

  /** A copy of some rows, by ascending index. It keeps the whole request's points and bytes. */
  public RoutedRows only(int[] rows) {
    int size = SLACK_BYTES;
    for (int index = 0; index < rows.length; index++) {
      size += valuesLength(rows[index]) + (repeatsText(rows, index) ? 0 : textLength(rows[index]));
    }
    byte[] kept = new byte[size];
    long[] keptWords = new long[WORDS * rows.length];
    for (int index = 0, end = 0, text = 0; index < rows.length; index++) {
      int row = rows[index];
      if (!repeatsText(rows, index)) {
        text = end;
        System.arraycopy(texts(row), textOffset(row), kept, text, textLength(row));
        end += textLength(row);
      }
      System.arraycopy(bodies, valuesOffset(row), kept, end, valuesLength(row));
      System.arraycopy(words, WORDS * row, keptWords, WORDS * index, WORDS);
      keptWords[WORDS * index + HIGH] &= ~SHARES_KEY;
      keptWords[WORDS * index + HIGH] |= repeatsText(rows, index) ? SHARES_KEY : 0;
      keptWords[WORDS * index + TEXT] += (long) (text - textOffset(row)) << Integer.SIZE;
      keptWords[WORDS * index + VALUES] += (long) (end - valuesOffset(row)) << Integer.SIZE;
      end += valuesLength(row);
    }
    int[] keptSchemas = Arrays.stream(rows).map(row -> schemaIndexes[row]).toArray();
    return with(kept, kept, keptWords, keptSchemas, packsKeys);
  }

  private RoutedRows with(
      byte[] newBodies, byte[] newSent, long[] newWords, int[] indexes, boolean packs) {
    return new RoutedRows(
        newBodies,
        newSent,
        newWords,
        indexes,
        NO_ENTRIES,
        schemas,
        points,
        bytes,
        partitioner,
        keyOfSent,
        keyHeapBytes,
        packs);
  }

  private boolean repeatsText(int[] rows, int index) {
    return index > 0 && shareText(rows[index - 1], rows[index]);
  }

  private boolean shareText(int row, int other) {
    return textOffset(row) == textOffset(other)
        && textLength(row) == textLength(other)
        && sentLength(row) == sentLength(other);
  }

  private byte[] texts(int row) {
    return sentLength(row) == 0 ? bodies : sent;
  }

  private int textOffset(int row) {
    return (int) (words[WORDS * row + TEXT] >>> Integer.SIZE);
  }

  private int textLength(int row) {
    return sentLength(row) == 0 ? keyLength(row) : sentLength(row);
  }

  private int sentLength(int row) {
    return (int) words[WORDS * row + VALUES] & Rows.MAX_KEY_BYTES;
  }
}
