package io.skerry.base.codec.protobuf;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.codec.UnknownKindException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A message with exactly one field, whose number tells which kind of record it holds. */
final class OneOf extends Value {
  private final Class<?> type;

  // By number. There are few, so a search costs less than a hash table's pointers.
  private @Nullable Class<?>[] kinds = {};
  private @Nullable Value[] records = {};

  OneOf(Class<?> type) {
    super(Wire.START, null);
    this.type = type;
  }

  void add(int number, Class<?> kind, Value record) {
    kinds = Arrays.copyOf(kinds, Math.max(kinds.length, number + 1));
    records = Arrays.copyOf(records, kinds.length);
    kinds[number] = kind;
    records[number] = record;
  }

  @Override
  void write(int number, Object value, ByteWriter out) {
    Wire.writeTag(number, Wire.START, out);
    writeField(value, out);
    Wire.writeTag(number, Wire.END, out);
  }

  void writeField(Object value, ByteWriter out) {
    int number = 1;
    while (kinds[number] != value.getClass()) {
      number++;
    }
    Objects.requireNonNull(records[number]).write(number, value, out);
  }

  @Override
  Object read(int number, ByteReader in) {
    Object value = readField(in);
    if (!Wire.isEnd(Wire.readTag(in), number)) {
      throw new MalformedException("a " + type.getSimpleName() + " is of two kinds");
    }
    return value;
  }

  Object readField(ByteReader in) {
    int tag = Wire.readTag(in);
    if (Wire.typeOf(tag) != Wire.START) {
      throw new MalformedException("a " + type.getSimpleName() + " is of no kind");
    }
    int number = Wire.numberOf(tag);
    Value record = number < records.length ? records[number] : null;
    if (record == null) {
      throw new UnknownKindException(type, number);
    }
    return record.read(number, in);
  }
}
