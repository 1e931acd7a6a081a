package io.skerry.write;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;

/**
 * Names the first texts of a region's table by their content. Two leaders whose tables have the
 * same prefix give those texts the same numbers, whatever has happened between them.
 *
 * @param table the numbering that started the table
 * @param checksum see {@link io.skerry.rows.NumberedTexts#checksum}
 */
public record TablePrefix(int table, int count, int checksum) {
  public static final TablePrefix NONE = new TablePrefix(0, 0, 0);

  static TablePrefix read(ByteReader in) {
    int count = in.readVarInt();
    if (count == 0) {
      return NONE;
    }
    long word = in.readLong();
    return new TablePrefix((int) word, count, (int) (word >>> Integer.SIZE));
  }

  void writeTo(ByteWriter out) {
    out.writeVarInt(count);
    if (count != 0) {
      out.writeInt(table);
      out.writeInt(checksum);
    }
  }
}
