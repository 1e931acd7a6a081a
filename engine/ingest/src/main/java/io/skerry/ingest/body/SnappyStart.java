package io.skerry.ingest.body;

import io.airlift.compress.v3.snappy.SnappyDecompressor;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;

/** Decompresses only the start of a Snappy block, by cutting it after one of its elements. */
public final class SnappyStart {
  private static final int LITERAL = 0;
  private static final int SHORT_COPY = 1;
  private static final int MAX_SHORT_LITERAL = 60;

  private SnappyStart() {}

  /** Returns about so many bytes, or fewer if the block is shorter or has not all arrived. */
  public static Slice of(Slice block, int wantedBytes) {
    var in = new ByteReader(block);
    in.readVarLong();
    int from = in.position();
    int end = from;
    int size = 0;
    Slice cutLiteral = Slice.EMPTY;
    while (size < wantedBytes && in.remaining() > Integer.BYTES) {
      int tag = in.readByte() & 0xFF;
      if ((tag & 3) != LITERAL) {
        in.skip(1 << ((tag & 3) - 1));
        size += (tag & 3) == SHORT_COPY ? 4 + ((tag >> 2) & 7) : 1 + (tag >> 2);
      } else {
        long length = literalLength(tag, in);
        int most = Math.min(in.remaining(), wantedBytes - size);
        if (length > most) {
          cutLiteral = in.read(most);
          break;
        }
        in.skip((int) length);
        size += (int) length;
      }
      end = in.position();
    }
    return decompress(new Slice(block.array(), from, end - from), size, cutLiteral);
  }

  private static long literalLength(int tag, ByteReader in) {
    int lengthBytes = 1 + (tag >> 2) - MAX_SHORT_LITERAL;
    long length = lengthBytes > 0 ? 0 : tag >> 2;
    for (int index = 0; index < lengthBytes; index++) {
      length |= (in.readByte() & 0xFFL) << (Byte.SIZE * index);
    }
    return length + 1;
  }

  private static Slice decompress(Slice elements, int size, Slice tail) {
    var block = new ByteWriter();
    block.writeVarLong(size);
    block.write(elements);
    byte[] plain = new byte[size + tail.length()];
    SnappyDecompressor.create().decompress(block.array(), 0, block.size(), plain, 0, size);
    System.arraycopy(tail.array(), tail.offset(), plain, size, tail.length());
    return Slice.of(plain);
  }
}
