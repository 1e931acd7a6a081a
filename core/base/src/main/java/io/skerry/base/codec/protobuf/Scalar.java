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
import java.lang.invoke.MethodType;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A value that holds no fields of its own. */
final class Scalar extends Value {
  private enum Kind {
    BOOLEAN,
    INT,
    LONG,
    DOUBLE,
    STRING,
    SLICE,
    BYTES,
    INTS,
    LONGS,
    DOUBLES,
    ENUM
  }

  private final Kind kind;
  private final Class<?> type;

  private Scalar(Kind kind, Class<?> type, @Nullable Object zero) {
    super(
        switch (kind) {
          case BOOLEAN, INT, LONG -> WIRETYPE_VARINT;
          case DOUBLE -> WIRETYPE_FIXED64;
          default -> WIRETYPE_LENGTH_DELIMITED;
        },
        zero);
    this.kind = kind;
    this.type = type;
  }

  static Map<Class<?>, Value> byClass() {
    Map<Class<?>, Value> all = new HashMap<>();
    for (Scalar scalar :
        List.of(
            new Scalar(Kind.BOOLEAN, boolean.class, false),
            new Scalar(Kind.INT, int.class, 0),
            new Scalar(Kind.LONG, long.class, 0L),
            new Scalar(Kind.DOUBLE, double.class, 0.0),
            new Scalar(Kind.STRING, String.class, ""),
            new Scalar(Kind.SLICE, Slice.class, Slice.EMPTY),
            new Scalar(Kind.BYTES, byte[].class, new byte[0]),
            new Scalar(Kind.INTS, int[].class, new int[0]),
            new Scalar(Kind.LONGS, long[].class, new long[0]),
            new Scalar(Kind.DOUBLES, double[].class, new double[0]))) {
      all.put(scalar.type, scalar);
      all.put(MethodType.methodType(scalar.type).wrap().returnType(), scalar);
    }
    return all;
  }

  /** Constants go by name, so that their order is free. */
  static Value forEnum(Class<?> type) {
    return new Scalar(Kind.ENUM, type, null);
  }

  @Override
  void write(int number, Object value, CodedOutputStream out) throws IOException {
    out.writeTag(number, wireType);
    switch (kind) {
      case BOOLEAN -> out.writeBoolNoTag((Boolean) value);
      case INT -> out.writeUInt32NoTag((Integer) value);
      case LONG -> out.writeUInt64NoTag((Long) value);
      case DOUBLE -> out.writeDoubleNoTag((Double) value);
      case STRING -> writeString((String) value, out);
      case SLICE -> writeSlice((Slice) value, out);
      case BYTES -> out.writeByteArrayNoTag((byte[]) value);
      case INTS -> writeInts((int[]) value, out);
      case LONGS -> writeLongs((long[]) value, out);
      case DOUBLES -> writeDoubles((double[]) value, out);
      case ENUM -> writeString(((Enum<?>) value).name(), out);
    }
  }

  @Override
  Object read(int number, Input in) throws IOException {
    return switch (kind) {
      case BOOLEAN -> in.stream().readBool();
      case INT -> in.stream().readUInt32();
      case LONG -> in.stream().readUInt64();
      case DOUBLE -> in.stream().readDouble();
      case STRING -> in.stream().readString();
      case SLICE -> in.readSlice();
      case BYTES -> in.readSlice().toArray();
      case INTS -> readInts(in);
      case LONGS -> readLongs(in);
      case DOUBLES -> readDoubles(in);
      case ENUM -> constant(in.stream().readString());
    };
  }

  private Object constant(String name) {
    for (Object constant : type.getEnumConstants()) {
      if (((Enum<?>) constant).name().equals(name)) {
        return constant;
      }
    }
    throw new UnknownKindException(type, name);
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
