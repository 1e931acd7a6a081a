package io.skerry.base.codec;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.positional.PositionalCodec;
import java.util.Arrays;

/** A value at rest: the format's name, its version, the value, and a CRC32C of all three. */
public record StoredFormat<T>(String name, int version, Codec<T> codec) {
  public static <T> StoredFormat<T> of(String name, int version, Class<T> type) {
    Codec<T> codec =
        PositionalCodec.codes(name, version) ? new PositionalCodec<>(type) : Codec.of(type);
    return new StoredFormat<>(name, version, codec);
  }

  /** Whether the bytes start with this name and version, for readers of more than one. */
  public boolean isNamedBy(Slice bytes) {
    ByteWriter head = head();
    int end = Math.min(bytes.end(), bytes.offset() + head.size());
    return Arrays.equals(head.array(), 0, head.size(), bytes.array(), bytes.offset(), end);
  }

  private ByteWriter head() {
    ByteWriter out = new ByteWriter();
    out.writeString(name);
    out.writeVarInt(version);
    return out;
  }

  public Slice encode(T value) {
    return encode(value, 0);
  }

  /** Begins with room for so many bytes, since an array that grows to a size takes it thrice. */
  public Slice encode(T value, int expectedBytes) {
    ByteWriter out = head();
    out.reserve(expectedBytes);
    codec.write(value, out);
    out.writeInt(Bytes.crc32c(out.array(), 0, out.size()));
    return out.slice();
  }

  /** Throws {@link MalformedException}, naming the cause, unless the bytes are of this format. */
  public T decode(Slice bytes) {
    int length = bytes.length() - Integer.BYTES;
    if (length < 0
        || Bytes.crc32c(bytes.array(), bytes.offset(), length)
            != Bytes.getInt(bytes.array(), bytes.offset() + length)) {
      throw new MalformedException(name + " is damaged: its checksum does not match");
    }
    ByteReader in = new ByteReader(bytes.slice(0, length));
    String foundName = in.readString();
    int foundVersion = in.readVarInt();
    if (!foundName.equals(name) || foundVersion != version) {
      throw new MalformedException(
          "found %s version %d where this release reads %s version %d"
              .formatted(foundName, foundVersion, name, version));
    }
    return codec.decode(in.read(in.remaining()));
  }

  public T decode(byte[] bytes) {
    return decode(Slice.of(bytes));
  }
}
