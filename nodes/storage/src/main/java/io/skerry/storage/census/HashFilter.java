package io.skerry.storage.census;

import java.util.Arrays;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * A set of hashes that can halve its memory again and again, by becoming a Bloom filter and then
 * folding that. It never takes a member for new, but may then take a new hash for a member.
 */
final class HashFilter {
  /** A set that has just grown has about three slots for each hash. */
  static final int WORDS_PER_HASH = 3;

  private @Nullable LongHashSet whole = new LongHashSet();

  /** Each hash sets four bits of one word. The length is a power of two. */
  private long[] words = new long[0];

  /** Its memory, as the number of hashes that a whole set holds in as much. */
  int size() {
    return whole != null ? whole.size() : words.length / WORDS_PER_HASH;
  }

  boolean isWhole() {
    return whole != null;
  }

  boolean isNew(long hash) {
    return whole != null ? !whole.contains(hash) : (~words[wordOf(hash)] & bitsOf(hash)) != 0;
  }

  /** Returns whether its {@link #size} grew. */
  boolean add(long hash) {
    if (whole != null) {
      return whole.add(hash);
    }
    words[wordOf(hash)] |= bitsOf(hash);
    return false;
  }

  /** Takes in the members of another, which may not be used again. */
  void addAll(HashFilter other) {
    LongHashSet theirs = other.whole;
    LongHashSet own = whole;
    if (theirs != null) {
      theirs.forEachLong(this::add);
    } else if (own != null) {
      words = other.words;
      whole = null;
      own.forEachLong(this::add);
    } else {
      for (int word = 0; word < Math.max(words.length, other.words.length); word++) {
        words[wordOf(word)] |= other.words[other.wordOf(word)];
      }
    }
  }

  void halve() {
    LongHashSet members = whole;
    if (members != null) {
      words = new long[Integer.highestOneBit(Math.max(1, members.size() * WORDS_PER_HASH * 2 / 3))];
      whole = null;
      members.forEachLong(this::add);
      return;
    }
    long[] earlier = words;
    words = Arrays.copyOf(earlier, Math.max(1, earlier.length / 2));
    for (int word = words.length; word < earlier.length; word++) {
      words[word - words.length] |= earlier[word];
    }
  }

  private int wordOf(long hash) {
    return (int) hash & (words.length - 1);
  }

  private static long bitsOf(long hash) {
    return 1L << (hash >>> 58) | 1L << (hash >>> 52) | 1L << (hash >>> 46) | 1L << (hash >>> 40);
  }
}
