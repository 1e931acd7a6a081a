package io.skerry.rows;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;

/**
 * Rows that lie in a few arrays, with the {@link Digests} of their keys and schemas, ready for
 * {@link Numbering}. Hashing them all first lets the cache misses of their look-ups overlap.
 * Reusable.
 *
 * <p>A <i>text</i> is a key or a schema. Schemas come first, so row {@code r} has the text {@code
 * schemaCount + r}.
 */
public final class HashedRows {
  private static final int KEPT_TEXTS = 1 << 18;

  // For each text: its array among the sources, and then for a schema its offset and length, and
  // for a key its row's body and schema.
  private static final int SOURCE = 0;
  private static final int OFFSET = 1;
  private static final int LENGTH = 2;
  private static final int BODY = OFFSET;
  private static final int SCHEMA = LENGTH;
  private static final int TEXT_INTS = 3;

  /** In place of a length. */
  private static final int PACKED = -1;

  private final Digests hasher;
  private final ByteWriter unpacked = new ByteWriter(0);
  private byte[][] sources = new byte[1][];
  private int sourceCount;
  int schemaCount;
  private int textCount;
  private int[] texts = new int[TEXT_INTS * 16];

  /** For each text. */
  long[] digests = new long[Digests.WORDS * 16];

  public HashedRows(Digests hasher) {
    this.hasher = hasher;
  }

  /** The rows of a batch, for tests and tools. */
  public static HashedRows of(Slice batch) {
    HashedRows hashed = new HashedRows(new Digests(0));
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
    if (texts.length > TEXT_INTS * KEPT_TEXTS) {
      texts = new int[TEXT_INTS * KEPT_TEXTS];
      digests = new long[Digests.WORDS * KEPT_TEXTS];
    }
  }

  /** Makes an array the next source, counting from 0. */
  private void addSource(byte[] array) {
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
    int at = addText(sourceCount - 1, offset, length);
    hasher.putText(array, offset, length, digests, at);
    schemaCount++;
  }

  /** Adds {@link PackedTexts} as if each were a schema. They are spelled out one at a time. */
  void addPacked(Slice packed) {
    byte[] array = packed.toArray();
    addSource(array);
    try {
      for (int offset = 0; offset < array.length; schemaCount++) {
        int at = addText(sourceCount - 1, offset, PACKED);
        unpacked.reset();
        offset = PackedTexts.read(array, offset, unpacked);
        hasher.putText(unpacked.array(), 0, unpacked.size(), digests, at);
      }
    } catch (IndexOutOfBoundsException broken) {
      throw new MalformedException("a packed text ends outside its part: " + broken.getMessage());
    }
  }

  /** Adds the row whose body is at an offset of the first source. */
  public void addRow(int schema, int body) {
    if (Integer.compareUnsigned(schema, schemaCount) >= 0) {
      throw new MalformedException("schema " + schema + " is not defined");
    }
    int at = addText(0, body, schema);
    hasher.putText(sources[0], Rows.keyOffset(body), Rows.keyLength(sources[0], body), digests, at);
  }

  public int count() {
    return textCount - schemaCount;
  }

  /** The array that holds a row. */
  public byte[] array(int row) {
    return sources[texts[TEXT_INTS * (schemaCount + row) + SOURCE]];
  }

  /** Where a row's body starts in its array. */
  public int body(int row) {
    return texts[TEXT_INTS * (schemaCount + row) + BODY];
  }

  public Slice key(int row) {
    return new Slice(array(row), Rows.keyOffset(body(row)), Rows.keyLength(array(row), body(row)));
  }

  /** A packed one is valid until the next call. */
  Slice text(int text) {
    int at = TEXT_INTS * text;
    if (text < schemaCount && texts[at + LENGTH] == PACKED) {
      unpacked.reset();
      PackedTexts.read(sources[texts[at + SOURCE]], texts[at + OFFSET], unpacked);
      return unpacked.slice();
    }
    return text >= schemaCount
        ? key(text - schemaCount)
        : new Slice(sources[texts[at + SOURCE]], texts[at + OFFSET], texts[at + LENGTH]);
  }

  int schemaOf(int keyText) {
    return texts[TEXT_INTS * keyText + SCHEMA];
  }

  /** Returns where the text's digest goes. */
  private int addText(int source, int second, int third) {
    int text = textCount++;
    if (TEXT_INTS * text == texts.length) {
      texts = Arrays.copyOf(texts, 2 * TEXT_INTS * text);
      digests = Arrays.copyOf(digests, 2 * Digests.WORDS * text);
    }
    texts[TEXT_INTS * text + SOURCE] = source;
    texts[TEXT_INTS * text + OFFSET] = second;
    texts[TEXT_INTS * text + LENGTH] = third;
    return Digests.WORDS * text;
  }
}
