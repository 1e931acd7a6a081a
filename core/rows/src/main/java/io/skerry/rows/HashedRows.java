package io.skerry.rows;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;

/**
 * Rows that lie in one array, with a wide hash of each key and schema, ready for {@link Numbering}.
 * Hashing them all first lets the cache misses of their look-ups overlap. Reusable.
 *
 * <p>A <i>text</i> is a key or a schema. Schemas come first, so row {@code r} has the text {@code
 * schemaCount + r}.
 */
public final class HashedRows {
  private static final int KEPT_TEXTS = 1 << 16;

  private final Hasher128 hasher;
  byte[] array = Slice.EMPTY.array();
  int schemaCount;
  private int textCount;

  /** For each text, its offset, its length and, if it is a key, its row's schema. */
  private int[] texts = new int[3 * 16];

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

  /** Forgets all rows, and lets go of their array. */
  public void clear() {
    array = Slice.EMPTY.array();
    schemaCount = 0;
    textCount = 0;
    if (hashes.length > 2 * KEPT_TEXTS) {
      texts = new int[3 * KEPT_TEXTS];
      hashes = new long[2 * KEPT_TEXTS];
    }
  }

  /** Adds a schema, ahead of all rows and in the same array as they. */
  public void addSchema(byte[] source, int offset, int length) {
    array = source;
    addText(offset, length, 0);
    schemaCount++;
  }

  /** Adds the row whose body is at an offset. */
  public void addRow(int schema, int body) {
    if (Integer.compareUnsigned(schema, schemaCount) >= 0) {
      throw new MalformedException("schema " + schema + " is not defined");
    }
    addText(Rows.keyOffset(body), Rows.keyLength(array, body), schema);
  }

  public int count() {
    return textCount - schemaCount;
  }

  /** Where a row's body starts in {@link #array()}. */
  public int body(int row) {
    return offset(schemaCount + row) - Rows.HEADER_BYTES;
  }

  public byte[] array() {
    return array;
  }

  int offset(int text) {
    return texts[3 * text];
  }

  int length(int text) {
    return texts[3 * text + 1];
  }

  int schemaOf(int keyText) {
    return texts[3 * keyText + 2];
  }

  private void addText(int offset, int length, int schema) {
    int text = textCount++;
    if (2 * text == hashes.length) {
      texts = Arrays.copyOf(texts, 6 * text);
      hashes = Arrays.copyOf(hashes, 4 * text);
    }
    texts[3 * text] = offset;
    texts[3 * text + 1] = length;
    texts[3 * text + 2] = schema;
    HashValue128 hash = hasher.hashBytesTo128Bits(array, offset, length);
    hashes[2 * text] = hash.getLeastSignificantBits();
    hashes[2 * text + 1] = hash.getMostSignificantBits();
  }
}
