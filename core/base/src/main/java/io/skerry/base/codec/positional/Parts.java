package io.skerry.base.codec.positional;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.RecordShape;
import io.skerry.base.codec.UnknownKindException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Finds the coding of a Java type, for {@link PositionalCodec}. */
final class Parts {
  /** How values of one type are written and read. */
  record Part(BiConsumer<Object, ByteWriter> writer, Function<ByteReader, Object> reader) {
    void write(Object value, ByteWriter out) {
      writer.accept(value, out);
    }

    Object read(ByteReader in) {
      return reader.apply(in);
    }
  }

  private record Kind(int tag, Part part) {}

  private static final Map<Class<?>, Part> KNOWN = new HashMap<>();

  static {
    define(Boolean.class, (value, out) -> out.writeByte(value ? 1 : 0), in -> in.readByte() != 0);
    define(Integer.class, (value, out) -> out.writeVarInt(value), ByteReader::readVarInt);
    define(Long.class, (value, out) -> out.writeVarLong(value), ByteReader::readVarLong);
    define(
        Double.class,
        (value, out) -> out.writeLong(Double.doubleToRawLongBits(value)),
        in -> Double.longBitsToDouble(in.readLong()));
    KNOWN.put(boolean.class, forClass(Boolean.class));
    KNOWN.put(int.class, forClass(Integer.class));
    KNOWN.put(long.class, forClass(Long.class));
    KNOWN.put(double.class, forClass(Double.class));
    define(String.class, (value, out) -> out.writeString(value), ByteReader::readString);
    define(Slice.class, (value, out) -> out.writeSized(value), ByteReader::readSized);
    define(
        byte[].class,
        (value, out) -> out.writeSized(Slice.of(value)),
        in -> in.readSized().toArray());
    define(int[].class, Parts::writeInts, Parts::readInts);
    define(long[].class, Parts::writeLongs, Parts::readLongs);
    define(double[].class, Parts::writeDoubles, Parts::readDoubles);
  }

  private Parts() {}

  static synchronized Part forClass(Class<?> type) {
    Part known = KNOWN.get(type);
    if (known != null) {
      return known;
    }
    if (type.isSealed() && type.isInterface()) {
      return forSealed(type);
    }
    Part codec = type.isEnum() ? forEnum(type) : forRecord(new RecordShape(type));
    KNOWN.put(type, codec);
    return codec;
  }

  private static Part forSealed(Class<?> type) {
    Map<Class<?>, Kind> byClass = new HashMap<>();
    Map<Integer, Part> byTag = new HashMap<>();
    Part sealed =
        new Part(
            (value, out) -> {
              Kind kind = Objects.requireNonNull(byClass.get(value.getClass()));
              out.writeVarInt(kind.tag);
              kind.part.write(value, out);
            },
            in -> {
              int tag = in.readVarInt();
              Part part = byTag.get(tag);
              if (part == null) {
                throw new UnknownKindException(type, tag);
              }
              return part.read(in);
            });
    // Known before its kinds are, since a kind may hold the interface again.
    KNOWN.put(type, sealed);
    RecordShape.kindsOf(type)
        .forEach(
            (tag, kind) -> {
              byClass.put(kind, new Kind(tag, forClass(kind)));
              byTag.put(tag, forClass(kind));
            });
    return sealed;
  }

  private static Part forRecord(RecordShape shape) {
    Part[] parts = shape.componentTypes().stream().map(Parts::forType).toArray(Part[]::new);
    return new Part(
        (value, out) -> {
          Object[] components = shape.components(value);
          for (int i = 0; i < parts.length; i++) {
            parts[i].write(components[i], out);
          }
        },
        in -> {
          Object[] components = new Object[parts.length];
          for (int i = 0; i < parts.length; i++) {
            components[i] = parts[i].read(in);
          }
          return shape.construct(components);
        });
  }

  private static Part forType(Type type) {
    if (!(type instanceof ParameterizedType generic)) {
      return forClass((Class<?>) type);
    }
    Type[] arguments = generic.getActualTypeArguments();
    if (generic.getRawType().equals(List.class)) {
      return forList(forType(arguments[0]));
    } else if (generic.getRawType().equals(Optional.class)) {
      return forOptional(forType(arguments[0]));
    } else if (generic.getRawType().equals(Map.class)) {
      return forMap(forType(arguments[0]), forType(arguments[1]));
    }
    throw new IllegalArgumentException("no codec for " + type);
  }

  private static Part forEnum(Class<?> type) {
    Map<String, Object> byName = new HashMap<>();
    for (Object constant : type.getEnumConstants()) {
      byName.put(((Enum<?>) constant).name(), constant);
    }
    return new Part(
        (value, out) -> out.writeString(((Enum<?>) value).name()),
        in -> {
          Object constant = byName.get(in.readString());
          if (constant == null) {
            throw new MalformedException("unknown " + type.getSimpleName());
          }
          return constant;
        });
  }

  private static Part forList(Part element) {
    return new Part(
        (value, out) -> {
          List<?> list = (List<?>) value;
          out.writeVarInt(list.size());
          for (Object item : list) {
            element.write(item, out);
          }
        },
        in -> {
          int count = in.readCount();
          List<Object> list = new ArrayList<>(count);
          for (int i = 0; i < count; i++) {
            list.add(element.read(in));
          }
          return Collections.unmodifiableList(list);
        });
  }

  private static Part forOptional(Part element) {
    return new Part(
        (value, out) -> {
          Optional<?> optional = (Optional<?>) value;
          out.writeByte(optional.isPresent() ? 1 : 0);
          optional.ifPresent(item -> element.write(item, out));
        },
        in -> in.readByte() == 0 ? Optional.empty() : Optional.of(element.read(in)));
  }

  private static Part forMap(Part keys, Part values) {
    return new Part(
        (value, out) -> {
          Map<?, ?> map = (Map<?, ?>) value;
          out.writeVarInt(map.size());
          for (Map.Entry<?, ?> entry : map.entrySet()) {
            keys.write(entry.getKey(), out);
            values.write(entry.getValue(), out);
          }
        },
        in -> {
          Map<Object, Object> map = new LinkedHashMap<>();
          for (int left = in.readCount(); left > 0; left--) {
            map.put(keys.read(in), values.read(in));
          }
          return Collections.unmodifiableMap(map);
        });
  }

  private static void writeInts(int[] values, ByteWriter out) {
    out.writeVarInt(values.length);
    for (int value : values) {
      out.writeVarInt(value);
    }
  }

  private static int[] readInts(ByteReader in) {
    int[] values = new int[in.readCount()];
    for (int i = 0; i < values.length; i++) {
      values[i] = in.readVarInt();
    }
    return values;
  }

  private static void writeLongs(long[] values, ByteWriter out) {
    out.writeVarInt(values.length);
    for (long value : values) {
      out.writeVarLong(value);
    }
  }

  private static long[] readLongs(ByteReader in) {
    long[] values = new long[in.readCount()];
    for (int i = 0; i < values.length; i++) {
      values[i] = in.readVarLong();
    }
    return values;
  }

  private static void writeDoubles(double[] values, ByteWriter out) {
    out.writeVarInt(values.length);
    for (double value : values) {
      out.writeLong(Double.doubleToRawLongBits(value));
    }
  }

  private static double[] readDoubles(ByteReader in) {
    double[] values = new double[in.readCount()];
    for (int i = 0; i < values.length; i++) {
      values[i] = Double.longBitsToDouble(in.readLong());
    }
    return values;
  }

  private static <T> void define(
      Class<T> type, BiConsumer<T, ByteWriter> writer, Function<ByteReader, T> reader) {
    KNOWN.put(type, new Part((value, out) -> writer.accept(type.cast(value), out), reader::apply));
  }
}
