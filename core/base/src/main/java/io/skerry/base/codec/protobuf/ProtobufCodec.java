package io.skerry.base.codec.protobuf;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.codec.Codec;

/**
 * Codes a value as a message with one field: its tag for a sealed interface, and otherwise 1. A
 * reader stops at the end of that field, so other bytes may follow it.
 */
public final class ProtobufCodec<T> implements Codec<T> {
  private final Class<T> type;
  private final Value root;

  public ProtobufCodec(Class<T> type) {
    this.type = type;
    this.root = Values.of(type);
  }

  @Override
  public Class<T> type() {
    return type;
  }

  @Override
  public void write(T value, ByteWriter out) {
    if (root instanceof OneOf kinds) {
      kinds.writeField(value, out);
    } else {
      root.write(1, value, out);
    }
  }

  @Override
  public T read(ByteReader in) {
    return type.cast(root instanceof OneOf kinds ? kinds.readField(in) : readOnlyField(in));
  }

  private Object readOnlyField(ByteReader in) {
    int tag = Wire.readTag(in);
    if (Wire.numberOf(tag) != 1 || Wire.typeOf(tag) != root.wireType) {
      throw new MalformedException("not a " + type.getSimpleName());
    }
    return root.read(1, in);
  }
}
