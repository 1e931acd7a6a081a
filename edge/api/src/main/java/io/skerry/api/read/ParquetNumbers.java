package io.skerry.api.read;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import java.io.IOException;
import java.util.Arrays;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageWriter;

/**
 * The dictionary of one column's numbers in one row group. Readings repeat, and two bytes for each
 * compress in a fraction of the time that eight take. Once it is full, pages stay plain.
 */
final class ParquetNumbers {
  private static final int SLOT_BITS = 16;
  private static final int ENTRIES_MAX = 1 << (SLOT_BITS - 1);

  /** By a number's hash, its place plus one. Allocated only for a column that has numbers. */
  private char[] slots = new char[0];

  private final ByteWriter numbers = new ByteWriter();
  private boolean full;

  /** Appends the places of a page's numbers, or returns false if it must stay plain. */
  boolean encode(ByteWriter plain, ByteWriter places) {
    if (full || plain.size() == 0) {
      return false;
    }
    slots = slots.length == 0 ? new char[1 << SLOT_BITS] : slots;
    int sizeBefore = numbers.size();
    byte[] out = places.reserve(plain.size() / Long.BYTES * Short.BYTES);
    int end = places.size();
    for (int at = 0; at < plain.size(); at += Long.BYTES) {
      int place = placeOf(Bytes.getLong(plain.array(), at));
      if (place == ENTRIES_MAX) {
        numbers.setSize(sizeBefore);
        full = true;
        return false;
      }
      out[end++] = (byte) place;
      out[end++] = (byte) (place >>> Byte.SIZE);
    }
    places.setSize(end);
    return true;
  }

  void endRowGroup(PageWriter out) throws IOException {
    if (numbers.size() > 0) {
      out.writeDictionaryPage(
          new DictionaryPage(
              ParquetColumn.bytesOf(numbers), numbers.size() / Long.BYTES, Encoding.PLAIN));
    }
    Arrays.fill(slots, (char) 0);
    numbers.reset();
    full = false;
  }

  private int placeOf(long number) {
    int slot = (int) ((number * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      if (Bytes.getLong(numbers.array(), (slots[slot] - 1) * Long.BYTES) == number) {
        return slots[slot] - 1;
      }
    }
    int place = numbers.size() / Long.BYTES;
    numbers.writeLong(number);
    slots[slot] = (char) (place + 1);
    return place;
  }
}
