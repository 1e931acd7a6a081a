package io.skerry.base.codec.protobuf;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.UnknownKindException;
import java.lang.invoke.MethodType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  /** Room for the end tags after a long slice, or they would make the writer copy it to grow. */
  private static final int SLACK_BYTES = 128;

  private final Kind kind;
  private final Enum<?> @Nullable [] constants;
  private final Class<?> type;

  private Scalar(Kind kind, Class<?> type, @Nullable Object zero) {
    super(
        switch (kind) {
          case BOOLEAN, INT, LONG -> Wire.VARINT;
          case DOUBLE -> Wire.FIXED64;
          default -> Wire.SIZED;
        },
        zero);
    this.kind = kind;
    this.type = type;
    constants = (Enum<?>[]) type.getEnumConstants();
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
  void write(int number, Object value, ByteWriter out) {
    Wire.writeTag(number, wireType, out);
    switch (kind) {
      case BOOLEAN -> out.writeByte((Boolean) value ? 1 : 0);
      case INT -> out.writeVarInt((Integer) value);
      case LONG -> out.writeVarLong((Long) value);
      case DOUBLE -> out.writeLong(Double.doubleToRawLongBits((Double) value));
      case STRING -> out.writeString((String) value);
      case SLICE -> writeSlice((Slice) value, out);
      case BYTES -> writeSlice(Slice.of((byte[]) value), out);
      case INTS -> writeInts((int[]) value, out);
      case LONGS -> writeLongs((long[]) value, out);
      case DOUBLES -> writeDoubles((double[]) value, out);
      case ENUM -> out.writeString(((Enum<?>) value).name());
    }
  }

  @Override
  Object read(int number, ByteReader in) {
    return switch (kind) {
      case BOOLEAN -> in.readVarLong() != 0;
      case INT -> (int) in.readVarLong();
      case LONG -> in.readVarLong();
      case DOUBLE -> Double.longBitsToDouble(in.readLong());
      case STRING -> in.readString();
      case SLICE -> in.readSized();
      case BYTES -> in.readSized().toArray();
      case INTS -> readInts(in);
      case LONGS -> readLongs(in);
      case DOUBLES -> readDoubles(in);
      case ENUM -> constant(in.readString());
    };
  }

  private Object constant(String name) {
    for (Enum<?> constant : Objects.requireNonNull(constants)) {
      if (constant.name().equals(name)) {
        return constant;
      }
    }
    throw new UnknownKindException(type, name);
  }

  private static void writeSlice(Slice value, ByteWriter out) {
    out.reserve(value.length() + SLACK_BYTES);
    out.writeSized(value);
  }

  private static void writeInts(int[] values, ByteWriter out) {
    int bytes = 0;
    for (int value : values) {
      bytes += Bytes.varLongSize(Integer.toUnsignedLong(value));
    }
    out.writeVarInt(bytes);
    for (int value : values) {
      out.writeVarInt(value);
    }
  }

  private static int[] readInts(ByteReader in) {
    Slice packed = in.readSized();
    ByteReader items = new ByteReader(packed);
    int[] values = new int[countVarints(packed)];
    for (int i = 0; i < values.length; i++) {
      values[i] = items.readVarInt();
    }
    return values;
  }

  private static void writeLongs(long[] values, ByteWriter out) {
    int bytes = 0;
    for (long value : values) {
      bytes += Bytes.varLongSize(value);
    }
    out.writeVarInt(bytes);
    for (long value : values) {
      out.writeVarLong(value);
    }
  }

  private static long[] readLongs(ByteReader in) {
    Slice packed = in.readSized();
    ByteReader items = new ByteReader(packed);
    long[] values = new long[countVarints(packed)];
    for (int i = 0; i < values.length; i++) {
      values[i] = items.readVarLong();
    }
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

  private static void writeDoubles(double[] values, ByteWriter out) {
    out.writeVarInt(values.length * Double.BYTES);
    for (double value : values) {
      out.writeLong(Double.doubleToRawLongBits(value));
    }
  }

  private static double[] readDoubles(ByteReader in) {
    ByteReader items = new ByteReader(in.readSized());
    double[] values = new double[items.remaining() / Double.BYTES];
    for (int i = 0; i < values.length; i++) {
      values[i] = Double.longBitsToDouble(items.readLong());
    }
    return values;
  }
}
