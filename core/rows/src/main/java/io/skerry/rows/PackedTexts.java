package io.skerry.rows;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;

/**
 * Keys and schemas end to end, where a label that an earlier key had is only a reference to it. One
 * thread appends. Another may read any text whose offset it has been handed.
 *
 * <pre>
 * text  = head:varint (label* | byte*)    the head is twice the length, plus one if labels follow
 * label = 0 name:text value:text | offset:varint
 * </pre>
 */
public final class PackedTexts {
  private static final int RECENT_MIN = 16;
  private static final int RECENT_MAX = 4 << 10;
  private static final int OFFSET_MASK = (1 << 27) - 1;
  private static final int BYTES_PER_RECENT = 48;
  private static final int MAX_VARINT_BYTES = 5;

  private volatile byte[] bytes = Slice.EMPTY.array();
  private int size;

  /**
   * The offsets of labels by their hashes, in pairs with the last used first. A label that only one
   * key has soon drops out, so it costs no more than its bytes. Above each offset are a few bits of
   * the hash, which spare reading most other labels.
   */
  private int[] recent = new int[RECENT_MIN];

  /** Hears of a label where it lies. */
  @FunctionalInterface
  public interface LabelVisitor {
    void visit(byte[] array, int offset, int length);
  }

  /** A cursor over what {@link #all} has returned, for one copy of its texts. */
  static final class Source {
    private static final int COPIES_MAX = 8 << 10;

    private final byte[] array;
    private final ByteWriter text = new ByteWriter();

    /** By the low bits of a label's offset here: that offset above the one in the copy. */
    private final long[] copies;

    private int start;
    private int end;

    Source(Slice packed) {
      array = packed.toArray();
      copies = new long[Math.min(COPIES_MAX, Integer.highestOneBit(array.length | 1))];
    }

    boolean next() {
      start = end;
      text.reset();
      end = start < array.length ? read(array, start, text) : start;
      return end > start;
    }

    int offset() {
      return start;
    }

    /** Valid until the next. */
    Slice text() {
      return text.slice();
    }
  }

  /**
   * Takes what another's {@link #all} has returned, at the same offsets. A later text spells out
   * those labels once more.
   */
  void beginWith(Slice all) {
    Invariant.check(size == 0, "references hold only at their own offsets");
    reserve(all.length());
    System.arraycopy(all.array(), all.offset(), bytes, 0, all.length());
    size = all.length();
  }

  /** Packs texts that each come after their length. */
  public static Slice pack(Slice sized) {
    var packed = new PackedTexts();
    for (var in = new ByteReader(sized); in.hasRemaining(); ) {
      packed.append(in.readSized());
    }
    return packed.all();
  }

  /** Undoes {@link #pack}. */
  public static Slice unpack(Slice packed) {
    var sized = new ByteWriter();
    for (var source = new Source(packed); source.next(); ) {
      sized.writeSized(source.text());
    }
    return sized.slice();
  }

  /** Returns the text's offset. */
  public int append(Slice text) {
    // The log does not say which texts are keys.
    boolean labels = Keys.isRunOfLabels(text);
    int offset = begin(text, labels);
    for (int at = text.offset(), end; labels && at < text.end(); at = end) {
      end = labelEnd(text.array(), at);
      appendLabel(text.array(), at, end);
    }
    return offset;
  }

  /** The same for a source's text. A label that it has had before need not be looked for. */
  int append(Source source) {
    byte[] array = source.array;
    boolean labels = (array[source.start] & 1) != 0;
    int offset = begin(source.text(), labels);
    int at = source.start + Bytes.varLongSize(varIntAt(array, source.start));
    while (labels && at < source.end) {
      int reference = varIntAt(array, at);
      int label = reference == 0 ? at + 1 : reference;
      int slot = label & (source.copies.length - 1);
      long copy = source.copies[slot];
      if (copy >>> Integer.SIZE == label) {
        write((int) copy, Slice.EMPTY);
      } else {
        int copied = appendLabel(array, label, labelEnd(array, label));
        source.copies[slot] = (long) label << Integer.SIZE | copied;
      }
      at = reference == 0 ? labelEnd(array, label) : at + Bytes.varLongSize(reference);
    }
    return offset;
  }

  private int begin(Slice text, boolean labels) {
    if (size > BYTES_PER_RECENT * recent.length && recent.length < RECENT_MAX) {
      growRecent();
    }
    int offset = size;
    write(text.length() << 1 | (labels ? 1 : 0), labels ? Slice.EMPTY : text);
    return offset;
  }

  /** Makes room for so many bytes in all. */
  void reserve(int capacity) {
    byte[] array = bytes;
    if (capacity > array.length) {
      bytes = Arrays.copyOf(array, capacity);
    }
  }

  /** Visits those labels of the text at an offset that are not references. */
  void visitOwnLabels(int offset, int end, LabelVisitor visitor) {
    byte[] array = bytes;
    int at = offset + Bytes.varLongSize(varIntAt(array, offset));
    while (hasLabels(offset) && at < end) {
      int reference = varIntAt(array, at);
      int next = reference == 0 ? labelEnd(array, at + 1) : at + Bytes.varLongSize(reference);
      if (reference == 0) {
        visitor.visit(array, at + 1, next - at - 1);
      }
      at = next;
    }
  }

  public int size() {
    return size;
  }

  /** Adds the text at an offset to {@code out}. */
  void read(int offset, ByteWriter out) {
    read(bytes, offset, out);
  }

  /** The same from what {@link #all} has returned. Returns where the text ends. */
  static int read(byte[] array, int offset, ByteWriter out) {
    int head = varIntAt(array, offset);
    int at = offset + Bytes.varLongSize(head);
    int length = head >>> 1;
    if ((head & 1) == 0) {
      out.write(array, at, length);
      return at + length;
    }
    byte[] target = out.reserve(length + Bytes.SHORT_COPY);
    int end = out.size() + length;
    for (int to = out.size(); to < end; ) {
      int reference = varIntAt(array, at);
      int label = reference == 0 ? at + 1 : reference;
      int labelEnd = labelEnd(array, label);
      to = Bytes.copyWithSlack(array, label, target, to, labelEnd - label);
      at = reference == 0 ? labelEnd : at + Bytes.varLongSize(reference);
    }
    out.setSize(end);
    return at;
  }

  boolean isEqual(int offset, Slice given) {
    byte[] text = given.array();
    int from = given.offset();
    int length = given.length();
    byte[] array = bytes;
    int head = varIntAt(array, offset);
    int at = offset + Bytes.varLongSize(head);
    if (head >>> 1 != length) {
      return false;
    } else if ((head & 1) == 0) {
      return Arrays.equals(array, at, at + length, text, from, from + length);
    }
    for (int other = from; other < from + length; ) {
      int reference = varIntAt(array, at);
      int label = reference == 0 ? at + 1 : reference;
      int labelEnd = labelEnd(array, label);
      if (!Arrays.equals(array, label, labelEnd, text, other, other + labelEnd - label)) {
        return false;
      }
      other += labelEnd - label;
      at = reference == 0 ? labelEnd : at + Bytes.varLongSize(reference);
    }
    return true;
  }

  int length(int offset) {
    return varIntAt(bytes, offset) >>> 1;
  }

  int labelCount(int offset) {
    byte[] array = bytes;
    int head = varIntAt(array, offset);
    int at = offset + Bytes.varLongSize(head);
    int count = 0;
    for (int left = hasLabels(offset) ? head >>> 1 : 0; left > 0; count++) {
      int reference = varIntAt(array, at);
      int label = reference == 0 ? at + 1 : reference;
      int labelEnd = labelEnd(array, label);
      left -= labelEnd - label;
      at = reference == 0 ? labelEnd : at + Bytes.varLongSize(reference);
    }
    return count;
  }

  /**
   * The value of a label of the text at an offset, where it lies. Empty if it has no such label.
   */
  Slice valueOf(int offset, byte[] name) {
    byte[] array = bytes;
    int head = varIntAt(array, offset);
    int at = offset + Bytes.varLongSize(head);
    for (int left = hasLabels(offset) ? head >>> 1 : 0; left > 0; ) {
      int reference = varIntAt(array, at);
      int label = reference == 0 ? at + 1 : reference;
      int nameStart = Keys.textStart(array, label);
      int nameEnd = Keys.textEnd(array, label);
      int labelEnd = Keys.textEnd(array, nameEnd);
      if (nameEnd - nameStart == name.length
          && Arrays.equals(array, nameStart, nameEnd, name, 0, name.length)) {
        int start = Keys.textStart(array, nameEnd);
        return new Slice(array, start, labelEnd - start);
      }
      left -= labelEnd - label;
      at = reference == 0 ? labelEnd : at + Bytes.varLongSize(reference);
    }
    return Slice.EMPTY;
  }

  boolean hasLabels(int offset) {
    return (bytes[offset] & 1) != 0;
  }

  public Slice all() {
    return new Slice(bytes, 0, size);
  }

  long heapBytes() {
    return bytes.length + (long) Integer.BYTES * recent.length;
  }

  /** Reads both ends of a usual text, to bring it into the processor's cache. */
  int touch(int offset) {
    byte[] array = bytes;
    return array[offset] + array[Math.min(offset + 32, array.length - 1)];
  }

  /** Returns the offset by which a later text can refer to it. */
  private int appendLabel(byte[] key, int from, int to) {
    int hash = hashOf(key, from, to);
    int pair = hash & (recent.length - 2);
    int first = recent[pair];
    int found =
        holds(first, hash, key, from, to)
            ? first
            : holds(recent[pair + 1], hash, key, from, to) ? recent[pair + 1] : 0;
    if (found == 0 ? size < OFFSET_MASK : found != first) {
      recent[pair] = found == 0 ? (hash & ~OFFSET_MASK) | (size + 1) : found;
      recent[pair + 1] = first;
    }
    int offset = found == 0 ? size + 1 : found & OFFSET_MASK;
    write(found & OFFSET_MASK, found == 0 ? new Slice(key, from, to - from) : Slice.EMPTY);
    return offset;
  }

  /** A label has its lengths in it, so none is the start of another. */
  private boolean holds(int slot, int hash, byte[] key, int from, int to) {
    int offset = slot & OFFSET_MASK;
    int end = offset + to - from;
    return offset != 0
        && ((slot ^ hash) & ~OFFSET_MASK) == 0
        && end <= size
        && Arrays.equals(bytes, offset, end, key, from, to);
  }

  private static int hashOf(byte[] key, int from, int to) {
    return (int) Partitioner.hash(key, from, to - from);
  }

  private void growRecent() {
    int[] old = recent;
    recent = new int[2 * old.length];
    for (int slot : old) {
      int offset = slot & OFFSET_MASK;
      if (offset != 0) {
        int pair = hashOf(bytes, offset, labelEnd(bytes, offset)) & (recent.length - 2);
        recent[recent[pair] == 0 ? pair : pair + 1] = slot;
      }
    }
  }

  private void write(int number, Slice rest) {
    byte[] array = bytes;
    int needed = size + MAX_VARINT_BYTES + rest.length();
    if (needed > array.length) {
      array = Arrays.copyOf(array, Math.addExact(needed, 32 + size / 8));
      bytes = array;
    }
    size = Bytes.putVarLong(array, size, number);
    System.arraycopy(rest.array(), rest.offset(), array, size, rest.length());
    size += rest.length();
  }

  private static int labelEnd(byte[] key, int label) {
    return Keys.textEnd(key, Keys.textEnd(key, label));
  }

  private static int varIntAt(byte[] array, int offset) {
    int next = array[offset];
    int value = next & 0x7F;
    for (int index = 1; next < 0; index++) {
      next = array[offset + index];
      value |= (next & 0x7F) << (7 * index);
    }
    return value;
  }
}
