package io.skerry.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Collects {@link RoutedRows} that a parser writes in place: a key, and then the values of each row
 * that has it. It can be used again after {@link #reset}.
 */
public final class RowsBuilder {
  private static final int SCHEMA_SLOTS = 1 << 13;

  /** A larger buffer grows by quarters, and is not kept for the next request. */
  private static final int KEPT_BYTES = 48 << 20;

  private static final int KEPT_ROWS = 1 << 18;

  /** Smaller requests keep their keys whole, which is quicker. */
  private static final int ABRIDGED_PAST_BYTES = 16 << 20;

  private final Partitioner partitioner;
  private ByteWriter bodies = new ByteWriter();
  private byte[] replicaLabel = {};
  private @Nullable AbridgedKeys abridged;

  /** By a schema's hash, its likely place. One that loses its slot is listed again. */
  private final int[] schemaSlots = new int[SCHEMA_SLOTS];

  private long[] words = new long[16 * RoutedRows.WORDS];
  private int[] schemaIndexes = new int[16];
  private long[] entries = new long[16];
  private Schema[] schemas = new Schema[16];
  private int[] schemaBytes = new int[16];
  private int count;
  private int schemaCount;
  private int points;
  private long bytes;
  private long namesBytes;
  private long schemaHeapBytes;

  /** Of the keys that are left where they were sent. */
  private int sentBytes;

  /** Whether the parser has looked any key up. */
  private boolean hasEntries;

  // The key of the next rows.
  private final KeyDigest key = new KeyDigest();
  private int textOffset;
  private int sentLength;
  private int rowsOfKey;

  public RowsBuilder(Partitioner partitioner) {
    this.partitioner = partitioner;
  }

  /** In keys from now on, a label of this name becomes a {@linkplain ReplicaMarks mark}. */
  public void setReplicaLabel(String name) {
    replicaLabel = name.getBytes(UTF_8);
  }

  /**
   * Until the next {@link #reset}, {@link #add} may keep keys {@linkplain AbridgedKeys abridged}.
   * None may then be added as it was sent.
   */
  public void allowAbridging() {
    abridged = new AbridgedKeys();
  }

  /** The array in which to write the next key or values, at {@link #end}. */
  public byte[] reserve(int more) {
    int size = bodies.size();
    if (size > KEPT_BYTES && more > bodies.array().length - size) {
      ByteWriter larger = new ByteWriter(size + size / 4 + more);
      larger.write(bodies.slice());
      bodies = larger;
    }
    return bodies.reserve(more);
  }

  public int end() {
    return bodies.size();
  }

  /** Copies a row in. It shares the key of the row before it, if that is the same. */
  public void add(Schema schema, int values, Slice rowKey, long nanos, Slice encoded) {
    byte[] out = reserve(rowKey.length() + AbridgedKeys.TEXT_HEAD_BYTES_MAX + encoded.length());
    int start = end();
    int lastOffset = textOffset;
    int lastSentLength = sentLength;
    if (count == 0 || sentLength > 0 || !rowKey.equals(new Slice(out, lastOffset, key.length()))) {
      long lastLow = key.low;
      long lastHigh = key.high;
      System.arraycopy(rowKey.array(), rowKey.offset(), out, start, rowKey.length());
      addKey(rowKey.length(), 0);
      // Keys that have been marked are the same only now.
      if (count > 0 && key.low == lastLow && key.high == lastHigh) {
        textOffset = lastOffset;
        sentLength = lastSentLength;
        rowsOfKey = 1;
        bodies.setSize(start);
      } else if (abridged != null && start > ABRIDGED_PAST_BYTES) {
        Slice text = abridged.abridge(new Slice(out, start, key.length()));
        bodies.setSize(start);
        bodies.write(text);
        sentLength = text.length();
      }
    }
    System.arraycopy(encoded.array(), encoded.offset(), out, end(), encoded.length());
    addRow(schema, values, nanos, encoded.length());
  }

  /**
   * Takes in the key that was written at {@link #end}.
   *
   * @param skip the size of some first labels of the key that are not partition labels, or 0
   */
  public void addKey(int length, int skip) {
    Invariant.check(length <= Rows.MAX_KEY_BYTES, "a key's length fits its field");
    byte[] array = bodies.array();
    textOffset = bodies.size();
    sentLength = 0;
    rowsOfKey = 0;
    bodies.setSize(textOffset + length);
    if (replicaLabel.length > 0) {
      length = ReplicaMarks.replaceLabel(replicaLabel, array, textOffset, length);
      skip = 0;
    }
    partitioner.digests().putKey(array, textOffset, length, key);
    key.partition = partitioner.partitionOf(array, textOffset, length, skip);
  }

  /**
   * Takes in a key that stays in the request's body, in the form in which it was sent. That has
   * from one to {@link Rows#MAX_KEY_BYTES} bytes.
   *
   * @param known what a {@link NumberCache} has of it
   */
  public void addSentKey(int offset, int length, KeyDigest known) {
    textOffset = offset;
    sentLength = length;
    rowsOfKey = 0;
    sentBytes += length;
    key.low = known.low;
    key.high = known.high;
    key.partition = known.partition;
    key.entry = known.entry;
  }

  /** Adds some of the samples, as rows. A new key must follow. Returns the size of their keys. */
  public int addSamples(Samples samples, int from, int to) {
    Searches keys = samples.keys;
    makeRoom(to - from);
    byte[] values = bodies.reserve(Values.MAX_NUMBER_BYTES * (to - from));
    long[] out = words;
    int first = RoutedRows.WORDS * (count - from);
    int keyBytes = 0;
    for (int sample = from; sample < to; sample++) {
      int at = first + RoutedRows.WORDS * sample;
      int keyLength = NumberCache.keyLength(keys.entries[sample]);
      out[at + RoutedRows.LOW] = keys.lows[sample];
      out[at + RoutedRows.HIGH] = (keys.highs[sample] & Digests.HASH_MASK) | keyLength;
      out[at + RoutedRows.NANOS] = samples.nanos[sample];
      out[at + RoutedRows.TEXT] = word(samples.keyStarts[sample], keys.homes[sample]);
      keyBytes += keyLength;
    }
    int end = bodies.size();
    int allSent = 0;
    for (int sample = from; sample < to; sample++) {
      int offset = end;
      int sent = samples.keyEnds[sample] - samples.keyStarts[sample];
      end = Values.putSentBits(values, offset, samples.valueBits[sample]);
      out[first + RoutedRows.WORDS * sample + RoutedRows.VALUES] =
          word(offset, (end - offset) << Rows.KEY_BITS | sent);
      allSent += sent;
    }
    for (int sample = from; sample < to; sample++) {
      namesBytes += RoutedRows.FRAMING_BYTES + schemaBytes[samples.schemas[sample]];
    }
    System.arraycopy(keys.entries, from, entries, count, to - from);
    System.arraycopy(samples.schemas, from, schemaIndexes, count, to - from);
    bytes += (long) Rows.HEADER_BYTES * (to - from) + keyBytes + end - bodies.size();
    bodies.setSize(end);
    sentBytes += allSent;
    hasEntries |= to > from;
    count += to - from;
    points += to - from;
    rowsOfKey = 0;
    return keyBytes;
  }

  /** The digest of the key that was added last. */
  public KeyDigest key() {
    return key;
  }

  /** Takes in the values that were written at {@link #end}, as a row with the last key. */
  public void addRow(Schema schema, int values, long nanos, int length) {
    Invariant.check(length <= Rows.MAX_VALUES_BYTES, "a row's length fits its field");
    makeRoom(1);
    boolean shared = rowsOfKey++ > 0;
    int offset = bodies.size();
    long[] out = words;
    int at = RoutedRows.WORDS * count;
    out[at + RoutedRows.LOW] = key.low;
    out[at + RoutedRows.HIGH] = key.high | (shared ? RoutedRows.SHARES_KEY : 0);
    out[at + RoutedRows.NANOS] = nanos;
    out[at + RoutedRows.TEXT] = word(textOffset, key.partition);
    out[at + RoutedRows.VALUES] = word(offset, length << Rows.KEY_BITS | sentLength);
    entries[count] = key.entry;
    hasEntries |= key.entry != NumberCache.UNKNOWN;
    schemaIndexes[count++] = indexOf(schema);
    bodies.setSize(offset + length);
    points += values;
    bytes += RoutedRows.bytes(key.length(), shared, length);
    namesBytes += RoutedRows.FRAMING_BYTES + schema.bytes().length();
  }

  private static long word(int high, int low) {
    return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
  }

  private void makeRoom(int rows) {
    if (count + rows > schemaIndexes.length) {
      resize(count + Math.max(rows, count < KEPT_ROWS ? count : count / 4));
    }
  }

  private void resize(int rows) {
    words = Arrays.copyOf(words, RoutedRows.WORDS * rows);
    schemaIndexes = Arrays.copyOf(schemaIndexes, rows);
    entries = Arrays.copyOf(entries, rows);
  }

  /** A schema's place among those of the rows. A row must come to have it. */
  public int indexOf(Schema schema) {
    int slot = schema.hashCode() & (SCHEMA_SLOTS - 1);
    int index = schemaSlots[slot];
    if (index < schemaCount && schema.equals(schemas[index])) {
      return index;
    }
    if (schemaCount == schemas.length) {
      schemas = Arrays.copyOf(schemas, 2 * schemaCount);
      schemaBytes = Arrays.copyOf(schemaBytes, 2 * schemaCount);
    }
    schemas[schemaCount] = schema;
    schemaBytes[schemaCount] = schema.bytes().length();
    schemaHeapBytes += RoutedRows.HEAP_PER_SCHEMA + schema.bytes().length();
    schemaSlots[slot] = schemaCount;
    return schemaCount++;
  }

  /**
   * Whether a row has the last {@link #key}, whose hash must then stay. Rows that share a key are
   * charged for it once, and a frame spells it out once for each hash.
   */
  public boolean keyHasRow() {
    return rowsOfKey > 0;
  }

  /** Whether the last row shares its key with the one before it. */
  public boolean sharesKey() {
    return rowsOfKey > 1;
  }

  /** The sum of the rows' {@link RoutedRows#spelledBytes}. */
  public long batchBytes() {
    return bytes + namesBytes;
  }

  /** The {@link RoutedRows#heapBytes} of the rows so far. */
  public long heapBytes() {
    return bodies.size()
        + sentBytes
        + keyHeapBytes()
        + (long) (RoutedRows.HEAP_PER_ROW + (hasEntries ? Long.BYTES : 0)) * count
        + schemaHeapBytes;
  }

  private long keyHeapBytes() {
    return abridged == null ? 0 : abridged.heapBytes();
  }

  /** For rows that had no {@link #addSentKey}. */
  public RoutedRows build() {
    return take(null, abridged == null ? UnaryOperator.identity() : abridged.expander());
  }

  /**
   * Must be followed by {@link #reset} before the next use.
   *
   * @param body has the keys that are as they were sent, and some slack. It must never change
   * @param parse makes a key, in a new array, of its text as it was sent. Any thread may call it
   */
  public RoutedRows build(byte[] body, UnaryOperator<Slice> parse) {
    boolean keepsBody = sentBytes > body.length / 2;
    if (!keepsBody && sentBytes > 0) {
      copySentKeys(body);
    }
    byte[] label = replicaLabel;
    return take(
        keepsBody ? body : null,
        label.length == 0 ? parse : sent -> ReplicaMarks.replaceLabel(label, parse.apply(sent)));
  }

  /** So that a few keys do not keep a large body alive. */
  private void copySentKeys(byte[] body) {
    for (int at = 0, copy = 0; at < RoutedRows.WORDS * count; at += RoutedRows.WORDS) {
      int length = (int) words[at + RoutedRows.VALUES] & Rows.MAX_KEY_BYTES;
      long text = words[at + RoutedRows.TEXT];
      if (length > 0) {
        if ((words[at + RoutedRows.HIGH] & RoutedRows.SHARES_KEY) == 0) {
          copy = bodies.size();
          bodies.write(body, (int) (text >>> Integer.SIZE), length);
        }
        words[at + RoutedRows.TEXT] = word(copy, (int) text);
      }
    }
  }

  private RoutedRows take(byte @Nullable [] body, UnaryOperator<Slice> keyOfText) {
    byte[] kept = Arrays.copyOf(bodies.array(), bodies.size() + RoutedRows.SLACK_BYTES);
    RoutedRows rows =
        new RoutedRows(
            kept,
            body == null ? kept : body,
            Arrays.copyOf(words, RoutedRows.WORDS * count),
            Arrays.copyOf(schemaIndexes, count),
            hasEntries ? Arrays.copyOf(entries, count) : RoutedRows.NO_ENTRIES,
            Arrays.copyOf(schemas, schemaCount),
            points,
            bytes,
            partitioner,
            keyOfText,
            keyHeapBytes(),
            /* packsKeys= */ false);
    abridged = null;
    if (bodies.size() > KEPT_BYTES) {
      bodies = new ByteWriter();
    }
    if (count > KEPT_ROWS) {
      resize(KEPT_ROWS);
    }
    return rows;
  }

  public void reset() {
    bodies.reset();
    abridged = null;
    Arrays.fill(schemas, 0, schemaCount, null);
    sentBytes = 0;
    hasEntries = false;
    count = 0;
    schemaCount = 0;
    points = 0;
    bytes = 0;
    namesBytes = 0;
    schemaHeapBytes = 0;
  }
}
