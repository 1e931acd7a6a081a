package io.skerry.base.codec.protobuf;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A type that takes one tag on the wire: a scalar, a packed array or a message. */
interface Value {
  int wireType();

  void write(int number, Object value, CodedOutputStream out) throws IOException;

  /** Reads what follows the tag of this field number. */
  Object read(int number, Input in) throws IOException;

  /** What an absent field stands for, if the type has such a value. */
  default @Nullable Object zero() {
    return null;
  }
}
