package io.skerry.base.codec.protobuf;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;

/**
 * The tags of the wire format. The library's streams do the same with several more objects and
 * layers for each message, all of which a loop that wakes must fetch: see journal/cold-code.md.
 */
final class Wire {
  static final int VARINT = 0;
  static final int FIXED64 = 1;
  static final int SIZED = 2;
  static final int START = 3;
  static final int END = 4;
  private static final int FIXED32 = 5;

  private static final int TYPE_BITS = 3;
  private static final int SKIPPED_DEPTH_MAX = 100;

  private Wire() {}

  static int numberOf(int tag) {
    return tag >>> TYPE_BITS;
  }

  static int typeOf(int tag) {
    return tag & ((1 << TYPE_BITS) - 1);
  }

  static void writeTag(int number, int type, ByteWriter out) {
    out.writeVarInt(number << TYPE_BITS | type);
  }

  static int readTag(ByteReader in) {
    int tag = in.readVarInt();
    if (numberOf(tag) == 0) {
      throw new MalformedException("a field has no number");
    }
    return tag;
  }

  /** Whether the tag ends the message in this field. Throws if it ends another. */
  static boolean isEnd(int tag, int number) {
    if (typeOf(tag) == END && numberOf(tag) != number) {
      throw new MalformedException("a message is cut short");
    }
    return typeOf(tag) == END;
  }

  /** Steps over what follows a tag. */
  static void skip(int tag, ByteReader in) {
    skip(tag, in, 0);
  }

  private static void skip(int tag, ByteReader in, int depth) {
    switch (typeOf(tag)) {
      case VARINT -> in.readVarLong();
      case FIXED64 -> in.skip(Long.BYTES);
      case SIZED -> in.skip(in.readVarInt());
      case FIXED32 -> in.skip(Integer.BYTES);
      case START -> {
        if (depth == SKIPPED_DEPTH_MAX) {
          throw new MalformedException("unknown fields are nested too deeply");
        }
        for (int inner = readTag(in); !isEnd(inner, numberOf(tag)); inner = readTag(in)) {
          skip(inner, in, depth + 1);
        }
      }
      default -> throw new MalformedException("a field is of no known type");
    }
  }
}
