package io.skerry.log.store;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import java.util.zip.CRC32C;

/**
 * The index of an {@link Extent}: 12 bytes an entry, holding its offset, length and checksum. With
 * a checksum of its own, one row can be read and checked without the frame around it.
 */
final class Slots {
  static final int BYTES = 12;

  private final CRC32C crc = new CRC32C();

  /** Adds the slot of an entry that will lie at {@code position} in its file. */
  void add(ByteWriter slots, int position, long sequence, byte[] array, int offset, int length) {
    int at = slots.size();
    byte[] into = slots.reserve(BYTES);
    Bytes.putInt(into, at, position);
    Bytes.putInt(into, at + 4, length);
    Bytes.putInt(into, at + 8, checksum(sequence, array, offset, length));
    slots.setSize(at + BYTES);
  }

  static int position(byte[] slots, int slot) {
    return Bytes.getInt(slots, slot * BYTES);
  }

  static int length(byte[] slots, int slot) {
    return Bytes.getInt(slots, slot * BYTES + 4);
  }

  boolean matches(byte[] slots, int slot, long sequence, byte[] array, int offset) {
    return Bytes.getInt(slots, slot * BYTES + 8)
        == checksum(sequence, array, offset, length(slots, slot));
  }

  int checksum(long sequence, byte[] array, int offset, int length) {
    crc.reset();
    crc.update(array, offset, length);
    return mix(crc, sequence);
  }

  /** Mixes the sequence in, so that neither zeros nor a neighbour's bytes pass. */
  static int mix(CRC32C crc, long sequence) {
    return (int) crc.getValue() ^ ((int) sequence << 1 | 1);
  }
}
