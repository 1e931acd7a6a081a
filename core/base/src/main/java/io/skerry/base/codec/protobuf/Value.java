package io.skerry.base.codec.protobuf;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A type that takes one tag on the wire: a scalar, a packed array or a message. Messages are mostly
 * coded with cold caches, where each further object or call through an interface waits for memory.
 */
abstract sealed class Value permits Scalar, Message, OneOf {
  final int wireType;

  /** What an absent field stands for, if the type has such a value. */
  final @Nullable Object zero;

  Value(int wireType, @Nullable Object zero) {
    this.wireType = wireType;
    this.zero = zero;
  }

  abstract void write(int number, Object value, ByteWriter out);

  /** Reads what follows the tag of this field number. */
  abstract Object read(int number, ByteReader in);
}
