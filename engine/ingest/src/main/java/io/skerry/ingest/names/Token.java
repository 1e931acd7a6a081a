package io.skerry.ingest.names;

import io.skerry.base.bytes.Bytes;
import io.skerry.ingest.body.Words;
import io.skerry.rows.Schema;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A name in its place among the names before it: a node in a tree whose paths are the shapes of
 * rows. Senders repeat a few shapes, so whatever follows from names alone (unescaping, checks, tag
 * order, the schema) is worked out once and kept here.
 */
public final class Token {
  private final @Nullable Token parent;
  private final byte[] text;
  private final long firstWord;
  private final long firstMask;
  private final long secondWord;
  private final long secondMask;

  /** The length of the text as it was sent. */
  public final int length;

  public final int depth;
  final long hash;
  public final String name;

  /** The child that came next last time, and the one before that. */
  public @Nullable Token likelyNext;

  public @Nullable Token otherNext;

  /** Set once this token has been a line's last tag. */
  public @Nullable KeyPlan keyPlan;

  /** Set once this token has been a row's last name. */
  public @Nullable Schema schema;

  /** With the schema: which values a later one of the same name replaces, if any. */
  public @Nullable BitSet replaced;

  Token(@Nullable Token parent, byte[] text, long hash, String name) {
    this.parent = parent;
    this.text = text;
    this.hash = hash;
    this.name = name;
    length = text.length;
    depth = parent == null ? 0 : parent.depth + 1;
    byte[] start = Arrays.copyOf(text, 2 * Long.BYTES);
    firstWord = Bytes.getLong(start, 0);
    firstMask = Words.mask(length);
    secondWord = Bytes.getLong(start, Long.BYTES);
    secondMask = length > Long.BYTES ? Words.mask(length - Long.BYTES) : 0;
  }

  /** Whether the text at an offset starts with this token's. */
  public boolean isAt(byte[] array, int offset) {
    long difference =
        ((Bytes.getLong(array, offset) & firstMask) ^ firstWord)
            | ((Bytes.getLong(array, offset + Long.BYTES) & secondMask) ^ secondWord);
    return difference == 0 && (length <= 2 * Long.BYTES || isLongTextAt(array, offset));
  }

  @SuppressWarnings("ReferenceEquality") // A node is its place in the tree.
  boolean isChildOf(Token other) {
    return parent == other;
  }

  public void expect(Token child) {
    otherNext = likelyNext;
    likelyNext = child;
  }

  /** The last names on the path to this token, in order. */
  public List<String> lastNames(int count) {
    String[] names = new String[count];
    for (Token token = this; token != null && count > 0; token = token.parent) {
      names[--count] = token.name;
    }
    return Arrays.asList(names);
  }

  private boolean isLongTextAt(byte[] array, int offset) {
    return offset + length <= array.length
        && Arrays.equals(text, 0, length, array, offset, offset + length);
  }
}
