package io.skerry.rows;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Distinct keys and schemas, numbered from 0 in order of arrival. One thread adds to it. Another
 * may read the text of any number that it has been handed, or that is below the {@link #count}.
 */
public final class NumberedTexts {
  /** Stands in for a text that is lost. No key or schema is this one byte. */
  public static final Slice UNKNOWN = Slice.of(new byte[] {(byte) 0xFF});

  static final int ABSENT = -1;

  private static final int FIXED_BYTES = 160;
  private static final int NUMBER_BITS = 24;
  private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;

  private final Digests hasher;
  private final PackedTexts packed = new PackedTexts();

  /** By number: the text's hash above its offset. */
  private volatile long[] entries = {};

  /** Open addressing: a hash's low byte above the number plus one, or zero when free. */
  private volatile int[] slots = new int[4];

  private volatile int count;
  private int checksum;
  private long spelledBytes;
  private long labelCount;

  /** A bit for each key that has a mark, up to the last of them. */
  private volatile long[] marked = {};

  /** The hasher must be that of the rows that are looked up in it. */
  public NumberedTexts(Digests hasher) {
    this.hasher = hasher;
  }

  /** What a {@link #checksum} becomes with one more text. */
  public static int checksumWith(int checksum, Slice text) {
    return 0x9E37_79B1 * checksum + Bytes.crc32c(text.array(), text.offset(), text.length());
  }

  public int count() {
    return count;
  }

  /** Of the texts in their order, and the same in every process. */
  public int checksum() {
    return checksum;
  }

  /** The length of all texts together. */
  public long spelledBytes() {
    return spelledBytes;
  }

  public long heapBytes() {
    return FIXED_BYTES
        + packed.heapBytes()
        + (long) Long.BYTES * (entries.length + marked.length)
        + (long) Integer.BYTES * slots.length;
  }

  /** The text's number, which is the next one if it is new or {@link #UNKNOWN}. */
  public int intern(Slice text) {
    return intern(text, null);
  }

  /** Interns what {@link #pack} has returned, but for so many of its first texts. */
  public void internPacked(Slice texts, int skipped) {
    var source = new PackedTexts.Source(texts);
    if (count == 0 && skipped == 0) {
      // They are distinct, and packed as they would be here.
      packed.beginWith(texts);
      while (source.next()) {
        add(source.text(), hashForNext(source.text()), source.offset());
      }
    }
    for (int index = 0; source.next(); index++) {
      if (index >= skipped) {
        intern(source.text(), source);
      }
    }
  }

  /** Makes room for so many texts in all, which take so many bytes when they are packed. */
  public void reserve(int texts, int packedBytes) {
    long[] known = entries;
    if (texts > known.length) {
      entries = Arrays.copyOf(known, texts);
    }
    if (4L * texts > 3L * slots.length) {
      refile(texts + texts / 2);
    }
    packed.reserve(packedBytes);
  }

  private int intern(Slice text, PackedTexts.@Nullable Source source) {
    int hash = hashForNext(text);
    int found = text.equals(UNKNOWN) ? ABSENT : find(hash, text);
    return found == ABSENT
        ? add(text, hash, source == null ? packed.append(text) : packed.append(source))
        : found;
  }

  private int hashForNext(Slice text) {
    return text.equals(UNKNOWN) ? 0x9E37_79B1 * count : hasher.shortHash(text);
  }

  /**
   * For the thread that adds: visits those of a text's labels that may be in no earlier text. Over
   * all texts, that is every label.
   */
  public void visitNewLabels(int number, PackedTexts.LabelVisitor visitor) {
    int end = number + 1 < count ? (int) entries[number + 1] : packed.size();
    packed.visitOwnLabels((int) entries[number], end, visitor);
  }

  /** A text, which is valid until {@code scratch} is used again. */
  public Slice text(int number, ByteWriter scratch) {
    scratch.reset();
    appendText(number, scratch);
    return scratch.slice();
  }

  public void appendText(int number, ByteWriter out) {
    packed.read((int) entries[number], out);
  }

  /**
   * Pulls the texts of some numbers into the processor's cache, with their misses overlapping.
   *
   * @return a sum of what was read, which the caller must keep so that the reads are not dropped
   */
  public int warm(int[] numbers, int from, int to) {
    long[] all = entries;
    int sum = 0;
    for (int at = from; at < to; at++) {
      sum += (int) all[numbers[at]];
    }
    for (int at = from; at < to; at++) {
      sum += packed.touch((int) all[numbers[at]]);
    }
    return sum;
  }

  /** The value of one of a key's labels, without a copy. Empty if it lacks the label. */
  public Slice valueOf(int number, byte[] name) {
    return packed.valueOf((int) entries[number], name);
  }

  public int length(int number) {
    return packed.length((int) entries[number]);
  }

  /** How many labels all keys have together. */
  public long labelCount() {
    return labelCount;
  }

  /** How many labels a key has. */
  public int labelCount(int number) {
    return packed.labelCount((int) entries[number]);
  }

  public boolean isKnown(int number) {
    return number < count && !packed.isEqual((int) entries[number], UNKNOWN);
  }

  /** Whether a text can be read as labels, as every key and some schemas can. */
  public boolean mayBeKey(int number) {
    return packed.hasLabels((int) entries[number]);
  }

  /** False if no key has {@linkplain ReplicaMarks a mark}. */
  public boolean mayHaveCopies() {
    return marked.length > 0;
  }

  /** Tests, without a look at its text, whether a key that it has by now has a mark. */
  public IntPredicate markedKeys() {
    long[] bits = marked;
    return number -> number >>> 6 < bits.length && (bits[number >>> 6] & 1L << number) != 0;
  }

  /** A range of the texts, for {@link #internPacked}. */
  public Slice pack(int from, int to) {
    PackedTexts out = new PackedTexts();
    ByteWriter scratch = new ByteWriter();
    for (int number = from; number < to; number++) {
      out.append(text(number, scratch));
    }
    return out.all();
  }

  /** For any thread. Equal texts have the same one. */
  public int hashOf(int number) {
    return (int) (entries[number] >>> Integer.SIZE);
  }

  public int hashOf(Slice text) {
    return hasher.shortHash(text);
  }

  /** For any thread: a text's number, or -1. */
  public int tryFind(Slice text) {
    return find(hasher.shortHash(text), text);
  }

  /** See {@link Numbering#touch}. */
  int touch(int hash, int step) {
    int[] all = slots;
    int at = home(hash, all);
    if (step == 0) {
      return all[at];
    }
    for (int slot; (slot = all[at]) != 0; at = next(at, all)) {
      if (hasByteOf(slot, hash)) {
        int offset = (int) entries[(slot & NUMBER_MASK) - 1];
        return step == 1 ? offset : packed.touch(offset);
      }
    }
    return 0;
  }

  /**
   * For any thread: the number of the only text with a hash, or -1 if there are none or several.
   */
  public int onlyWith(int hash) {
    int known = count;
    int[] all = slots;
    int found = ABSENT;
    for (int at = home(hash, all), slot; (slot = all[at]) != 0; at = next(at, all)) {
      int number = (slot & NUMBER_MASK) - 1;
      if (hasByteOf(slot, hash) && number < known && hashOf(number) == hash) {
        if (found != ABSENT) {
          return ABSENT;
        }
        found = number;
      }
    }
    return found;
  }

  int find(int hash, Slice text) {
    int known = count;
    int[] all = slots;
    for (int at = home(hash, all), slot; (slot = all[at]) != 0; at = next(at, all)) {
      int number = (slot & NUMBER_MASK) - 1;
      if (hasByteOf(slot, hash) && number < known) {
        long entry = entries[number];
        if ((int) (entry >>> Integer.SIZE) == hash && packed.isEqual((int) entry, text)) {
          return number;
        }
      }
    }
    return ABSENT;
  }

  private int add(Slice text, int hash, int offset) {
    Invariant.check(count < NUMBER_MASK, "a full table takes no more texts");
    if (count == entries.length) {
      long[] full = entries;
      entries = Arrays.copyOf(full, count + 4 + count / 8);
    }
    entries[count] = (long) hash << Integer.SIZE | offset;
    if (mayBeKey(count) && ReplicaMarks.seriesOf(text).length() < text.length()) {
      int word = count >>> 6;
      long[] bits = marked;
      bits = word < bits.length ? bits : Arrays.copyOf(bits, word + 1 + word / 8);
      bits[word] |= 1L << count;
      marked = bits;
    }
    checksum = checksumWith(checksum, text);
    spelledBytes += text.length();
    labelCount += labelCount(count);
    if (4L * (count + 1) > 3L * slots.length) {
      refile(slots.length + slots.length / 2);
    }
    file(count, slots);
    int number = count;
    count = number + 1;
    return number;
  }

  private void refile(int slotCount) {
    int[] more = new int[slotCount];
    for (int number = 0; number < count; number++) {
      file(number, more);
    }
    slots = more;
  }

  private void file(int number, int[] into) {
    int hash = (int) (entries[number] >>> Integer.SIZE);
    int at = home(hash, into);
    while (into[at] != 0) {
      at = next(at, into);
    }
    into[at] = hash << NUMBER_BITS | (number + 1);
  }

  private static int home(int hash, int[] slots) {
    return (int) ((Integer.toUnsignedLong(hash) * slots.length) >>> Integer.SIZE);
  }

  private static int next(int at, int[] slots) {
    return at + 1 == slots.length ? 0 : at + 1;
  }

  private static boolean hasByteOf(int slot, int hash) {
    return slot >>> NUMBER_BITS == (hash & 0xFF);
  }
}
