package io.skerry.base.codec.protobuf;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.UnknownKindException;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The values that hold no fields of their own. */
final class Scalars {
  private interface Writer<T> {
    void write(T value, CodedOutputStream out) throws IOException;
  }

  private interface Reader<T> {
    T read(Input in) throws IOException;
  }

  private record Scalar<T>(int wireType, @Nullable T zero, Writer<T> writer, Reader<T> reader)
      implements Value {
    @Override
    @SuppressWarnings("unchecked")
    public void write(int number, Object value, CodedOutputStream out) throws IOException {
      out.writeTag(number, wireType);
      writer.write((T) value, out);
    }

    @Override
    public Object read(int number, Input in) throws IOException {
      return reader.read(in);
    }
  }

  private Scalars() {}

  static Map<Class<?>, Value> byClass() {
    Map<Class<?>, Value> all = new HashMap<>();
    all.put(
        boolean.class,
        new Scalar<>(
            WIRETYPE_VARINT,
            false,
            (v, out) -> out.writeBoolNoTag(v),
            in -> in.stream().readBool()));
    all.put(
        int.class,
        new Scalar<>(
            WIRETYPE_VARINT,
            0,
            (v, out) -> out.writeUInt32NoTag(v),
            in -> in.stream().readUInt32()));
    all.put(
        long.class,
        new Scalar<>(
            WIRETYPE_VARINT,
            0L,
            (v, out) -> out.writeUInt64NoTag(v),
            in -> in.stream().readUInt64()));
    all.put(
        double.class,
        new Scalar<>(
            WIRETYPE_FIXED64,
            0.0,
            (v, out) -> out.writeDoubleNoTag(v),
            in -> in.stream().readDouble()));
    Map.of(
            Boolean.class, boolean.class,
            Integer.class, int.class,
            Long.class, long.class,
            Double.class, double.class)
        .forEach((box, primitive) -> all.put(box, all.get(primitive)));
    all.put(String.class, sized("", Scalars::writeString, in -> in.stream().readString()));
    all.put(Slice.class, sized(Slice.EMPTY, Scalars::writeSlice, Input::readSlice));
    all.put(
        byte[].class,
        sized(new byte[0], (v, out) -> out.writeByteArrayNoTag(v), in -> in.readSlice().toArray()));
    all.put(int[].class, sized(new int[0], Scalars::writeInts, Scalars::readInts));
    all.put(long[].class, sized(new long[0], Scalars::writeLongs, Scalars::readLongs));
    all.put(double[].class, sized(new double[0], Scalars::writeDoubles, Scalars::readDoubles));
    return all;
  }

  /** Constants go by name, so that their order is free. */
  static Value forEnum(Class<?> type) {
    Map<String, Enum<?>> byName = new HashMap<>();
    for (Object constant : type.getEnumConstants()) {
      byName.put(((Enum<?>) constant).name(), (Enum<?>) constant);
    }
    return Scalars.<Enum<?>>sized(
        null,
        (value, out) -> writeString(value.name(), out),
        in -> {
          String name = in.stream().readString();
          Enum<?> constant = byName.get(name);
          if (constant == null) {
            throw new UnknownKindException(type, name);
          }
          return constant;
        });
  }

  private static <T> Value sized(@Nullable T zero, Writer<T> writer, Reader<T> reader) {
    return new Scalar<>(WIRETYPE_LENGTH_DELIMITED, zero, writer, reader);
  }

  private static void writeString(String value, CodedOutputStream out) throws IOException {
    out.writeByteArrayNoTag(value.getBytes(UTF_8));
  }

  private static void writeSlice(Slice value, CodedOutputStream out) throws IOException {
    out.writeUInt32NoTag(value.length());
    out.writeRawBytes(value.array(), value.offset(), value.length());
  }

  private static void writeInts(int[] values, CodedOutputStream out) throws IOException {
    int bytes = 0;
    for (int value : values) {
      bytes += CodedOutputStream.computeUInt32SizeNoTag(value);
    }
    out.writeUInt32NoTag(bytes);
    for (int value : values) {
      out.writeUInt32NoTag(value);
    }
  }

  private static int[] readInts(Input in) throws IOException {
    Slice packed = in.readSlice();
    ByteReader items = new ByteReader(packed);
    int[] values = new int[countVarints(packed)];
    Arrays.setAll(values, _ -> items.readVarInt());
    return values;
  }

  private static void writeLongs(long[] values, CodedOutputStream out) throws IOException {
    int bytes = 0;
    for (long value : values) {
      bytes += CodedOutputStream.computeUInt64SizeNoTag(value);
    }
    out.writeUInt32NoTag(bytes);
    for (long value : values) {
      out.writeUInt64NoTag(value);
    }
  }

  private static long[] readLongs(Input in) throws IOException {
    Slice packed = in.readSlice();
    ByteReader items = new ByteReader(packed);
    long[] values = new long[countVarints(packed)];
    Arrays.setAll(values, _ -> items.readVarLong());
    return values;
  }

  /** Each varint has exactly one byte whose top bit is clear. */
  private static int countVarints(Slice packed) {
    byte[] array = packed.array();
    int count = 0;
    for (int i = packed.offset(); i < packed.end(); i++) {
      count += ~array[i] >>> 31;
    }
    return count;
  }

  private static void writeDoubles(double[] values, CodedOutputStream out) throws IOException {
    out.writeUInt32NoTag(values.length * Double.BYTES);
    for (double value : values) {
      out.writeDoubleNoTag(value);
    }
  }

  private static double[] readDoubles(Input in) throws IOException {
    ByteReader items = new ByteReader(in.readSlice());
    double[] values = new double[items.remaining() / Double.BYTES];
    Arrays.setAll(values, _ -> Double.longBitsToDouble(items.readLong()));
    return values;
  }
}
