package io.skerry.rows;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;

/**
 * Rows that lie in a few arrays, with a wide hash of each key and schema, ready for {@link
 * Numbering}. Hashing them all first lets the cache misses of their look-ups overlap. Reusable.
 *
 * <p>A <i>text</i> is a key or a schema. Schemas come first, so row {@code r} has the text {@code
 * schemaCount + r}.
 */
public final class HashedRows {
  private static final int KEPT_TEXTS = 1 << 16;

  // For each text: its array among the sources, its offset, its length, and its row's schema.
  private static final int SOURCE = 0;
  private static final int OFFSET = 1;
  private static final int LENGTH = 2;
  private static final int SCHEMA = 3;
  private static final int TEXT_INTS = 4;

  private final Hasher128 hasher;
  private byte[][] sources = new byte[1][];
  private int sourceCount;
  int schemaCount;
  private int textCount;

  private int[] texts = new int[TEXT_INTS * 16];

  /** For each text, the two halves of its hash. */
  long[] hashes = new long[2 * 16];

  /** The seed must be secret, so that no sender can make two keys with one hash. */
  public HashedRows(long seed) {
    hasher = Hashing.xxh3_128(seed);
  }

  /** The rows of a batch, for tests and tools. */
  public static HashedRows of(Slice batch) {
    HashedRows hashed = new HashedRows(0);
    BatchReader rows = new BatchReader();
    for (rows.reset(batch); rows.next(); ) {
      if (rows.definesSchema()) {
        hashed.addSchema(rows.array(), rows.schemaOffset(), rows.schemaLength());
      }
    }
    for (rows.reset(batch); rows.next(); ) {
      hashed.addRow(rows.schemaNumber(), rows.bodyOffset());
    }
    return hashed;
  }

  /** Forgets all rows and schemas, and lets go of their arrays. */
  public void clear() {
    Arrays.fill(sources, 0, sourceCount, Slice.EMPTY.array());
    sourceCount = 0;
    schemaCount = 0;
    textCount = 0;
    if (hashes.length > 2 * KEPT_TEXTS) {
      texts = new int[TEXT_INTS * KEPT_TEXTS];
      hashes = new long[2 * KEPT_TEXTS];
    }
  }

  /** Forgets the rows alone. */
  public void clearRows() {
    textCount = schemaCount;
  }

  /** Makes an array the next source, counting from 0. */
  public void addSource(byte[] array) {
    if (sourceCount == sources.length) {
      sources = Arrays.copyOf(sources, 2 * sourceCount);
    }
    sources[sourceCount++] = array;
  }

  /** Adds a schema, ahead of all rows. Its array becomes a source, unless it is the last one. */
  @SuppressWarnings("ReferenceEquality")
  public void addSchema(byte[] array, int offset, int length) {
    if (sourceCount == 0 || sources[sourceCount - 1] != array) {
      addSource(array);
    }
    addText(sourceCount - 1, offset, length, 0);
    schemaCount++;
  }

  /** Adds the row whose body is at an offset of the first source. */
  public void addRow(int schema, int body) {
    addRow(schema, 0, body);
  }

  public void addRow(int schema, int source, int body) {
    if (Integer.compareUnsigned(schema, schemaCount) >= 0) {
      throw new MalformedException("schema " + schema + " is not defined");
    }
    addText(source, Rows.keyOffset(body), Rows.keyLength(sources[source], body), schema);
  }

  public int count() {
    return textCount - schemaCount;
  }

  /** The array that holds a row. */
  public byte[] array(int row) {
    return source(schemaCount + row);
  }

  /** Where a row's body starts in its array. */
  public int body(int row) {
    return offset(schemaCount + row) - Rows.HEADER_BYTES;
  }

  public Slice key(int row) {
    return new Slice(array(row), offset(schemaCount + row), length(schemaCount + row));
  }

  byte[] source(int text) {
    return sources[texts[TEXT_INTS * text + SOURCE]];
  }

  int offset(int text) {
    return texts[TEXT_INTS * text + OFFSET];
  }

  int length(int text) {
    return texts[TEXT_INTS * text + LENGTH];
  }

  int schemaOf(int keyText) {
    return texts[TEXT_INTS * keyText + SCHEMA];
  }

  private void addText(int source, int offset, int length, int schema) {
    int text = textCount++;
    if (2 * text == hashes.length) {
      texts = Arrays.copyOf(texts, 2 * TEXT_INTS * text);
      hashes = Arrays.copyOf(hashes, 4 * text);
    }
    texts[TEXT_INTS * text + SOURCE] = source;
    texts[TEXT_INTS * text + OFFSET] = offset;
    texts[TEXT_INTS * text + LENGTH] = length;
    texts[TEXT_INTS * text + SCHEMA] = schema;
    HashValue128 hash = hasher.hashBytesTo128Bits(sources[source], offset, length);
    hashes[2 * text] = hash.getLeastSignificantBits();
    hashes[2 * text + 1] = hash.getMostSignificantBits();
  }
}
