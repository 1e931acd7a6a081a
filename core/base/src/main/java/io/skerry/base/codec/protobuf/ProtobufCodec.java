package io.skerry.base.codec.protobuf;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.codec.Codec;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/**
 * Codes a value as a message with one field: its tag for a sealed interface, and otherwise 1. A
 * reader stops at the end of that field, so other bytes may follow it.
 */
public final class ProtobufCodec<T> implements Codec<T> {
  /** Gathers the small fields. Longer slices pass it by. */
  private static final int BUFFER_BYTES = 128;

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
    CodedOutputStream stream = CodedOutputStream.newInstance(new Sink(out), BUFFER_BYTES);
    try {
      if (root instanceof OneOf kinds) {
        kinds.writeField(value, stream);
      } else {
        root.write(1, value, stream);
      }
      stream.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public T read(ByteReader in) {
    Input input = new Input(in.array(), in.position(), in.remaining());
    try {
      T value =
          type.cast(root instanceof OneOf kinds ? kinds.readField(input) : readOnlyField(input));
      in.skip(input.stream().getTotalBytesRead());
      return value;
    } catch (IOException e) {
      throw new MalformedException("not a valid " + type.getSimpleName(), e);
    }
  }

  private Object readOnlyField(Input input) throws IOException {
    int tag = input.stream().readTag();
    if (WireFormat.getTagFieldNumber(tag) != 1 || WireFormat.getTagWireType(tag) != root.wireType) {
      throw new MalformedException("not a " + type.getSimpleName());
    }
    return root.read(1, input);
  }

  private static final class Sink extends OutputStream {
    /** Room for the end tags after a long slice, or they would make the writer copy it to grow. */
    private static final int SLACK_BYTES = BUFFER_BYTES;

    private final ByteWriter out;

    Sink(ByteWriter out) {
      this.out = out;
    }

    @Override
    public void write(int value) {
      out.writeByte(value);
    }

    @Override
    public void write(byte[] source, int offset, int length) {
      if (length > BUFFER_BYTES) {
        out.reserve(length + SLACK_BYTES);
      }
      out.write(source, offset, length);
    }
  }
}
