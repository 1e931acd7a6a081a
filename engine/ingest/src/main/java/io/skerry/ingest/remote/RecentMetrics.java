package io.skerry.ingest.remote;

import io.skerry.base.bytes.Bytes;
import io.skerry.rows.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The schemas of rows with one value, by the names of {@link PlainSeries}. Shuffled names cannot be
 * foreseen, so a search has no branch on a name's length or text. It compares a fixed number of
 * words, which overlap in a short name. Those of a very short one begin in its label's head, which
 * follows from its length. A name takes the place of another with the same slot.
 */
final class RecentMetrics {
  private static final int WORDS = 6;
  private static final int LENGTH = WORDS;
  private static final int SLOT_WORDS = WORDS + 1;
  private static final int SLOT_BITS = 11;

  private final long[] words = new long[SLOT_WORDS << SLOT_BITS];
  private final @Nullable Schema[] schemas = new Schema[1 << SLOT_BITS];
  private final long[] name = new long[SLOT_WORDS];
  private int slot;

  static boolean takes(int length) {
    return length <= WORDS * Long.BYTES;
  }

  @Nullable Schema find(byte[] text, int offset, int length) {
    int last = offset + length - Long.BYTES;
    long a = Bytes.getLong(text, Math.min(offset, last));
    long b = Bytes.getLong(text, Math.min(offset + 8, last));
    long c = Bytes.getLong(text, Math.min(offset + 16, last));
    long d = Bytes.getLong(text, Math.min(offset + 24, last));
    long e = Bytes.getLong(text, Math.min(offset + 32, last));
    long f = Bytes.getLong(text, last);
    long sum = a + 3 * b + 5 * c + 9 * d + 2 * e + 7 * f + length;
    int found = (int) (((sum ^ sum >>> 29) * 0x9E37_79B9_7F4A_7C15L) >>> (Long.SIZE - SLOT_BITS));
    long[] known = words;
    int at = SLOT_WORDS * found;
    long difference = (known[at + LENGTH] ^ length) | (known[at] ^ a) | (known[at + 1] ^ b);
    difference |= (known[at + 2] ^ c) | (known[at + 3] ^ d);
    difference |= (known[at + 4] ^ e) | (known[at + 5] ^ f);
    if (difference == 0) {
      return schemas[found];
    }
    slot = found;
    for (int word = 0; word < WORDS; word++) {
      name[word] = Bytes.getLong(text, Math.min(offset + Long.BYTES * word, last));
    }
    name[LENGTH] = length;
    return null;
  }

  /** Keeps the schema of the name that was just not found. */
  void add(Schema schema) {
    System.arraycopy(name, 0, words, SLOT_WORDS * slot, SLOT_WORDS);
    schemas[slot] = schema;
  }
}
