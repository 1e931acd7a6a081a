package io.skerry.base.codec.protobuf;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.codec.UnknownKindException;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** A message with exactly one field, whose number tells which kind of record it holds. */
final class OneOf implements Value {
  private record Kind(int number, Value record) {}

  private final Class<?> type;
  private final Map<Class<?>, Kind> byClass = new HashMap<>();
  private final Map<Integer, Value> byNumber = new HashMap<>();

  OneOf(Class<?> type) {
    this.type = type;
  }

  void add(int number, Class<?> kind, Value record) {
    byClass.put(kind, new Kind(number, record));
    byNumber.put(number, record);
  }

  @Override
  public int wireType() {
    return WireFormat.WIRETYPE_START_GROUP;
  }

  @Override
  public void write(int number, Object value, CodedOutputStream out) throws IOException {
    out.writeTag(number, WireFormat.WIRETYPE_START_GROUP);
    writeField(value, out);
    out.writeTag(number, WireFormat.WIRETYPE_END_GROUP);
  }

  void writeField(Object value, CodedOutputStream out) throws IOException {
    Kind kind = Objects.requireNonNull(byClass.get(value.getClass()));
    kind.record.write(kind.number, value, out);
  }

  @Override
  public Object read(int number, Input in) throws IOException {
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
    Value record = byNumber.get(number);
    if (record == null) {
      throw new UnknownKindException(type, number);
    }
    return record.read(number, in);
  }
}
