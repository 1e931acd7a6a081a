package io.skerry.base.codec.protobuf;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.codec.UnknownKindException;
import java.io.IOException;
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
    super(WireFormat.WIRETYPE_START_GROUP, null);
    this.type = type;
  }

  void add(int number, Class<?> kind, Value record) {
    kinds = Arrays.copyOf(kinds, Math.max(kinds.length, number + 1));
    records = Arrays.copyOf(records, kinds.length);
    kinds[number] = kind;
    records[number] = record;
  }

  @Override
  void write(int number, Object value, CodedOutputStream out) throws IOException {
    out.writeTag(number, WireFormat.WIRETYPE_START_GROUP);
    writeField(value, out);
    out.writeTag(number, WireFormat.WIRETYPE_END_GROUP);
  }

  void writeField(Object value, CodedOutputStream out) throws IOException {
    int number = 1;
    while (kinds[number] != value.getClass()) {
      number++;
    }
    Objects.requireNonNull(records[number]).write(number, value, out);
  }

  @Override
  Object read(int number, Input in) throws IOException {
    Object value = readField(in);
    if (!Message.isEnd(in.stream().readTag(), number)) {
      throw new MalformedException("a " + type.getSimpleName() + " is of two kinds");
    }
    return value;
  }

  Object readField(Input in) throws IOException {
    int tag = in.stream().readTag();
    if (WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_START_GROUP) {
      throw new MalformedException("a " + type.getSimpleName() + " is of no kind");
    }
    int number = WireFormat.getTagFieldNumber(tag);
    Value record = number < records.length ? records[number] : null;
    if (record == null) {
      throw new UnknownKindException(type, number);
    }
    return record.read(number, in);
  }
}
