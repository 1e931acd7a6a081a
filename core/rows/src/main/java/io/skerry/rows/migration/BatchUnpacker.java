package io.skerry.rows.migration;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Keys;
import io.skerry.rows.Rows;

/** Turns {@link Packing packed} batches back into plain ones, in a buffer that it reuses. */
public final class BatchUnpacker {
  private static final int KEPT_BYTES = 4 << 20;

  private final ByteReader in = new ByteReader(Slice.EMPTY);
  private ByteWriter out = new ByteWriter();
  private int lastKey;
  private int lastKeyEnd;
  private long lastTimestamp;

  /**
   * The plain batch, valid until the next call. Any batch that is not packed is returned as it is.
   */
  public Slice unpack(Slice batch) {
    in.reset(batch.array(), batch.offset(), batch.length());
    if (in.readByte() != Packing.VERSION) {
      return batch;
    }
    out.reset();
    out.writeByte(Rows.BATCH_VERSION);
    lastKeyEnd = 0;
    lastTimestamp = 0;
    for (int schemas = 0; in.hasRemaining(); ) {
      int schema = readNumber();
      out.writeVarInt(schema);
      if (schema == schemas) {
        schemas++;
        int length = readNumber();
        out.writeVarInt(length);
        out.write(in.array(), in.skip(length), length);
      }
      readBody();
    }
    Slice plain = out.slice();
    in.reset(Slice.EMPTY.array(), 0, 0);
    if (out.array().length > KEPT_BYTES) {
      out = new ByteWriter();
    }
    return plain;
  }

  private void readBody() {
    int keyLength = readNumber();
    int valuesLength = readNumber();
    lastTimestamp += Bytes.unzigzag(readStep());
    int body = out.size();
    byte[] array = out.reserve(Rows.HEADER_BYTES + keyLength + valuesLength + Packing.SHORT_BYTES);
    Rows.putHeader(array, body, keyLength, valuesLength, lastTimestamp);
    int key = Rows.keyOffset(body);
    readKey(array, key, key + keyLength);
    lastKey = key;
    lastKeyEnd = key + keyLength;
    Packing.copy(in.array(), in.skip(valuesLength), valuesLength, array, lastKeyEnd);
    out.setSize(lastKeyEnd + valuesLength);
  }

  private void readKey(byte[] array, int at, int end) {
    byte[] source = in.array();
    int text = in.position();
    int otherText = lastKey;
    while (at < end) {
      int repeated = (source[text] & 0xFF) | source[text + 1] << 8;
      text += Short.BYTES;
      for (int index = 0; index < Packing.GROUP_TEXTS && at < end; index++) {
        int otherLength = otherText < lastKeyEnd ? Keys.textEnd(array, otherText) - otherText : 0;
        if ((repeated & (1 << index)) != 0) {
          Packing.copy(array, otherText, otherLength, array, at);
          at += otherLength;
        } else {
          int length = Keys.textEnd(source, text) - text;
          Packing.copy(source, text, length, array, at);
          at += length;
          text += length;
        }
        otherText += otherLength;
      }
    }
    in.skip(text - in.position());
  }

  private long readStep() {
    int bytes = in.readByte();
    int offset = in.skip(bytes);
    if (offset <= in.array().length - Long.BYTES) {
      return Bytes.getLong(in.array(), offset) & Packing.mask(bytes);
    }
    long step = 0;
    for (int index = bytes - 1; index >= 0; index--) {
      step = step << 8 | (in.array()[offset + index] & 0xFF);
    }
    return step;
  }

  private int readNumber() {
    int first = in.readByte();
    return first < 0x80 ? first : (first & 0x7F) | in.readVarInt() << 7;
  }
}
