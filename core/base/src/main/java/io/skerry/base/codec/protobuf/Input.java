package io.skerry.base.codec.protobuf;

import com.google.protobuf.CodedInputStream;
import io.skerry.base.bytes.Slice;
import java.io.IOException;

/** A stream over an array, which can hand out ranges of that array. */
record Input(CodedInputStream stream, byte[] array, int offset) {
  Input(byte[] array, int offset, int length) {
    this(CodedInputStream.newInstance(array, offset, length), array, offset);
  }

  /** A length and that many bytes, without a copy. */
  Slice readSlice() throws IOException {
    int length = stream.readRawVarint32();
    int start = offset + stream.getTotalBytesRead();
    stream.skipRawBytes(length);
    return new Slice(array, start, length);
  }
}
