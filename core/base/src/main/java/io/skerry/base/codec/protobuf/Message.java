package io.skerry.base.codec.protobuf;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.skerry.base.bytes.MalformedException;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/** Fields numbered from 1. Those that a later release added are skipped. */
final class Message implements Value {
  /** Gets one component of a value. */
  interface Getter {
    Object get(Object value, int index);
  }

  private final String name;
  private final Getter getter;
  private final Function<Object[], Object> constructor;
  private Field[] fields = {};

  Message(String name, Getter getter, Function<Object[], Object> constructor) {
    this.name = name;
    this.getter = getter;
    this.constructor = constructor;
  }

  /** Apart from the constructor, since a field may hold this message again. */
  Message withFields(List<Field> all) {
    fields = all.toArray(Field[]::new);
    return this;
  }

  @Override
  public int wireType() {
    return WireFormat.WIRETYPE_START_GROUP;
  }

  @Override
  public void write(int number, Object value, CodedOutputStream out) throws IOException {
    out.writeTag(number, WireFormat.WIRETYPE_START_GROUP);
    for (int i = 0; i < fields.length; i++) {
      fields[i].write(i + 1, getter.get(value, i), out);
    }
    out.writeTag(number, WireFormat.WIRETYPE_END_GROUP);
  }

  @Override
  public Object read(int number, Input in) throws IOException {
    Object[] components = new Object[fields.length];
    for (int tag = in.stream().readTag(); !isEnd(tag, number); tag = in.stream().readTag()) {
      int index = WireFormat.getTagFieldNumber(tag) - 1;
      if (index >= fields.length) {
        in.stream().skipField(tag);
        continue;
      }
      Field field = fields[index];
      Value value = field.value();
      if (WireFormat.getTagWireType(tag) != value.wireType()) {
        throw new MalformedException("field " + (index + 1) + " of " + name + " has another type");
      }
      components[index] = field.add(components[index], value.read(index + 1, in));
    }
    for (int i = 0; i < components.length; i++) {
      Object component = fields[i].finish(components[i]);
      if (component == null) {
        throw new MalformedException(name + " lacks field " + (i + 1));
      }
      components[i] = component;
    }
    return constructor.apply(components);
  }

  /** Whether the tag ends the message in this field. Throws if the message ends any other way. */
  static boolean isEnd(int tag, int number) {
    if (tag != 0 && WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_END_GROUP) {
      return false;
    }
    if (WireFormat.getTagFieldNumber(tag) != number) {
      throw new MalformedException("a message is cut short");
    }
    return true;
  }
}
