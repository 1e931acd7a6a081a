package io.skerry.lsm.file;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.BitReader;
import io.skerry.lsm.coding.IntList;
import io.skerry.rows.Rows;
import io.skerry.series.LabelKeys;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * A file's keys and its label index. A <em>term</em> is one label as it stands in a key: name and
 * value with their lengths. The file holds the sorted terms, each without the start it shares with
 * the one before, and then each key as the numbers of its terms, coded against the key before. The
 * lists of keys by term are rebuilt on loading, which is quicker than reading them would be.
 */
final class KeyIndex {
  /** Bounds what a damaged file can make a reader allocate for each bit. */
  static final int SHARED_BYTES_MAX = 255;

  private final byte[] termBytes;
  private final int[] termStarts;
  private final int[] keyTerms;
  private final int[] keyStarts;
  private final int[] postings;
  private final int[] postingStarts;

  /** The first term of each label name, and then the count of terms. */
  private final int[] nameStarts;

  KeyIndex(Slice section) {
    BitReader in = new BitReader(section);
    termStarts = new int[in.readCount() + 1];
    termBytes = readTerms(in, termStarts);
    keyStarts = new int[in.readCount() + 1];
    keyTerms = readKeys(in, keyStarts, termStarts);
    postingStarts = new int[termStarts.length + 1];
    for (int term : keyTerms) {
      postingStarts[term + 2]++;
    }
    for (int index = 2; index < postingStarts.length; index++) {
      postingStarts[index] += postingStarts[index - 1];
    }
    postings = new int[keyTerms.length];
    for (int key = 0; key < keyCount(); key++) {
      for (int at = keyStarts[key]; at < keyStarts[key + 1]; at++) {
        postings[postingStarts[keyTerms[at] + 1]++] = key;
      }
    }
    nameStarts = findNames(termBytes, termStarts);
  }

  private static byte[] readTerms(BitReader in, int[] starts) {
    ByteWriter bytes = new ByteWriter();
    for (int term = 0; term + 1 < starts.length; term++) {
      int previous = term == 0 ? 0 : starts[term - 1];
      int shared = in.readAtMost(Math.min(SHARED_BYTES_MAX, starts[term] - previous));
      bytes.write(bytes.array(), previous, shared);
      in.readBytes(bytes);
      starts[term + 1] = bytes.size();
      long name = LabelKeys.spanAt(bytes.array(), starts[term]);
      long value = LabelKeys.spanAt(bytes.array(), LabelKeys.end(name));
      if (LabelKeys.start(name) > LabelKeys.end(name)
          || LabelKeys.start(value) > LabelKeys.end(value)
          || LabelKeys.end(value) != bytes.size()) {
        throw new MalformedException("a label has the wrong length");
      }
    }
    return bytes.toArray();
  }

  private static int[] readKeys(BitReader in, int[] starts, int[] termStarts) {
    IntList terms = new IntList();
    long previousCount = 0;
    for (int key = 0; key + 1 < starts.length; key++) {
      long count = previousCount + in.readSigned();
      long length = 0;
      for (int index = 0; index < count; index++) {
        long above = index < previousCount ? terms.get(starts[key - 1] + index) : 0;
        int term = (int) (above + in.readSigned());
        length += termStarts[term + 1] - termStarts[term];
        if (length > Rows.MAX_KEY_BYTES) {
          throw new MalformedException("a key is too long");
        }
        terms.add(term);
      }
      starts[key + 1] = terms.size();
      previousCount = Math.max(0, count);
    }
    return terms.toArray();
  }

  private static int[] findNames(byte[] bytes, int[] starts) {
    IntList firsts = new IntList();
    int nameStart = 0;
    int nameEnd = 0;
    for (int term = 0; term + 1 < starts.length; term++) {
      int end = LabelKeys.end(LabelKeys.spanAt(bytes, starts[term]));
      if (!Arrays.equals(bytes, nameStart, nameEnd, bytes, starts[term], end)) {
        firsts.add(term);
        nameStart = starts[term];
        nameEnd = end;
      }
    }
    firsts.add(starts.length - 1);
    return firsts.toArray();
  }

  int keyCount() {
    return keyStarts.length - 1;
  }

  long heapBytes() {
    long ints = 2L * (termStarts.length + keyTerms.length) + keyStarts.length + nameStarts.length;
    return termBytes.length + Integer.BYTES * ints;
  }

  void appendKey(int key, ByteWriter out) {
    for (int at = keyStarts[key]; at < keyStarts[key + 1]; at++) {
      int term = keyTerms[at];
      out.write(termBytes, termStarts[term], termStarts[term + 1] - termStarts[term]);
    }
  }

  /** The number of a label name, or -1 if no key has it. */
  int name(byte[] name) {
    for (int number = 0; number + 1 < nameStarts.length; number++) {
      long span = LabelKeys.spanAt(termBytes, termStarts[nameStarts[number]]);
      if (LabelKeys.spanEquals(termBytes, span, name)) {
        return number;
      }
    }
    return -1;
  }

  void names(Consumer<String> names) {
    for (int name = 0; name + 1 < nameStarts.length; name++) {
      names.accept(
          LabelKeys.text(termBytes, LabelKeys.spanAt(termBytes, termStarts[nameStarts[name]])));
    }
  }

  void values(byte[] name, Consumer<String> values) {
    int number = name(name);
    if (number >= 0) {
      for (int term = nameStarts[number]; term < nameStarts[number + 1]; term++) {
        values.accept(LabelKeys.text(termBytes, value(term)));
      }
    }
  }

  /** The first term of a name. The next name's first term is the end of them. */
  int firstTerm(int name) {
    return nameStarts[name];
  }

  /** The term of a name with this value, or -1. */
  int term(int name, byte[] value) {
    ByteWriter wanted = new ByteWriter(value.length + 10);
    wanted.writeSized(Slice.of(value));
    int low = nameStarts[name];
    int high = nameStarts[name + 1] - 1;
    int nameBytes = LabelKeys.end(LabelKeys.spanAt(termBytes, termStarts[low])) - termStarts[low];
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int from = termStarts[middle] + nameBytes;
      int order =
          Arrays.compareUnsigned(
              termBytes, from, termStarts[middle + 1], wanted.array(), 0, wanted.size());
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -1;
  }

  byte[] termBytes() {
    return termBytes;
  }

  /** The {@link LabelKeys span} of a term's value in {@link #termBytes}. */
  long value(int term) {
    return LabelKeys.spanAt(
        termBytes, LabelKeys.end(LabelKeys.spanAt(termBytes, termStarts[term])));
  }

  /** The key's term from {@code first} up to {@code end}, or -1. */
  int termOfKey(int key, int first, int end) {
    for (int at = keyStarts[key]; at < keyStarts[key + 1]; at++) {
      if (keyTerms[at] >= first && keyTerms[at] < end) {
        return keyTerms[at];
      }
    }
    return -1;
  }

  int postingCount(int term) {
    return postingStarts[term + 1] - postingStarts[term];
  }

  /** Copies the ascending keys that have a term, and returns the index after them. */
  int copyPostings(int term, int[] into, int at) {
    System.arraycopy(postings, postingStarts[term], into, at, postingCount(term));
    return at + postingCount(term);
  }
}
