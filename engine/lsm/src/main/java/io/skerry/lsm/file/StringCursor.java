package io.skerry.lsm.file;

import static io.skerry.lsm.file.StoredIndex.Table.BLOCK_ENTRIES;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.file.StoredIndex.Table;
import java.util.Arrays;

/** Reads in place what {@link StringTableWriter} writes. Moving forward is the cheap direction. */
final class StringCursor {
  /** A key that is half edited has the start of the next and the end of the last. */
  private static final int EDITED_BYTES_MAX = 2 * StringTableWriter.BYTES_MAX;

  private final Table table;
  private final PageReader pages;
  private final ByteReader in = new ByteReader(Slice.EMPTY);
  private byte[] bytes = Slice.EMPTY.array();
  private int length;
  private int number = -1;

  StringCursor(Table table, PageReader pages) {
    this.table = table;
    this.pages = pages;
  }

  int count() {
    return table.count();
  }

  /** The current string is the start of this array. */
  byte[] bytes() {
    return bytes;
  }

  int length() {
    return length;
  }

  void moveTo(int wanted) {
    if (wanted < number || number < 0 || wanted / BLOCK_ENTRIES != number / BLOCK_ENTRIES) {
      pages.bytesAt(table.offsets()[wanted / BLOCK_ENTRIES], in);
      number = wanted - wanted % BLOCK_ENTRIES;
      splice(0, length, in.readVarInt());
    }
    for (; number < wanted; number++) {
      applyEdits();
    }
    if (length > StringTableWriter.BYTES_MAX) {
      throw new MalformedException("a key is too long");
    }
  }

  /** Checks that the current string is a run of labels, so that it is safe to walk. */
  void checkLabels() {
    int position = 0;
    int texts = 0;
    for (; position < length; texts++) {
      int size = bytes[position++];
      if (size < 0) {
        size =
            position < length && bytes[position] >= 0
                ? (size & 0x7F) | bytes[position++] << 7
                : length;
      }
      position += size;
    }
    if (position != length || texts % 2 != 0) {
      throw new MalformedException("a label has the wrong length");
    }
  }

  /** The first string that starts with the prefix or sorts after it, or {@link #count}. */
  int firstFrom(Slice prefix) {
    return search(prefix, 0);
  }

  /** The first string after all that start with the prefix, or {@link #count}. */
  int firstAfter(Slice prefix) {
    return search(prefix, 1);
  }

  boolean startsWith(int wanted, Slice prefix) {
    return wanted < count() && compare(wanted, prefix) == 0;
  }

  private int search(Slice prefix, int leastOrder) {
    int low = 0;
    int high = table.offsets().length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (compare(middle * BLOCK_ENTRIES, prefix) < leastOrder) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    int found = low * BLOCK_ENTRIES;
    while (found < count() && compare(found, prefix) < leastOrder) {
      found++;
    }
    return found;
  }

  private int compare(int wanted, Slice prefix) {
    moveTo(wanted);
    int compared = Math.min(length, prefix.length());
    return Arrays.compareUnsigned(
        bytes, 0, compared, prefix.array(), prefix.offset(), prefix.end());
  }

  private void applyEdits() {
    int position = 0;
    for (int edit = in.readByte(); edit != StringTableWriter.END; edit = in.readByte()) {
      if (edit == StringTableWriter.SPLICE) {
        position = splice(position + in.readVarInt(), in.readVarInt(), in.readVarInt());
      } else {
        position += edit >>> StringTableWriter.COUNT_BITS;
        int end = position + (edit & StringTableWriter.COUNT_MAX);
        if (end > length) {
          throw new MalformedException("an edit lies outside its key");
        }
        for (int from = in.skip(end - position); position < end; position++) {
          bytes[position] = in.array()[from++];
        }
      }
    }
  }

  private int splice(int at, int dropped, int added) {
    int from = in.skip(added);
    if (at < 0
        || dropped < 0
        || dropped > length - at
        || added > EDITED_BYTES_MAX - length + dropped) {
      throw new MalformedException("an edit lies outside its key");
    }
    int newLength = length - dropped + added;
    if (newLength > bytes.length) {
      bytes = Arrays.copyOf(bytes, newLength + 16);
    }
    System.arraycopy(bytes, at + dropped, bytes, at + added, length - at - dropped);
    System.arraycopy(in.array(), from, bytes, at, added);
    length = newLength;
    return at + added;
  }
}
