package io.skerry.base.codec;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.protobuf.ProtobufCodec;

/** Turns values into bytes and back. Reading bad bytes throws {@link MalformedException}. */
public interface Codec<T> {
  Class<T> type();

  void write(T value, ByteWriter out);

  T read(ByteReader in);

  /**
   * The codec of a record, of a sealed interface whose records carry a {@link Tag}, or of a box,
   * string or enum.
   *
   * <p>Components may be {@code boolean}, {@code int}, {@code long}, {@code double}, their boxes,
   * {@code String}, enums, {@link Slice} (read without a copy), {@code byte[]}, {@code int[]},
   * {@code long[]}, {@code double[]}, further records and sealed interfaces, and {@code List},
   * {@code Map} and {@code Optional} of these. None may be null.
   *
   * <p>A record may gain components at its end. An older reader skips them, and a newer reader that
   * misses them gets zero, false or empty. Records and enums have no zero, so add those as {@code
   * Optional}. A kind or constant that the reader lacks throws {@link UnknownKindException}.
   */
  static <T> Codec<T> of(Class<T> type) {
    return new ProtobufCodec<>(type);
  }

  default byte[] encode(T value) {
    ByteWriter out = new ByteWriter();
    write(value, out);
    return out.toArray();
  }

  default T decode(Slice bytes) {
    ByteReader in = new ByteReader(bytes);
    T value = read(in);
    if (in.hasRemaining()) {
      throw new MalformedException(in.remaining() + " bytes follow the value");
    }
    return value;
  }
}
