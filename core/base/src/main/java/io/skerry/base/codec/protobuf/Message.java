package io.skerry.base.codec.protobuf;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.skerry.base.bytes.MalformedException;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/** Fields numbered from 1. Those that a later release added are skipped. */
final class Message implements Value {
  // Most fields are one of these. Coding them in place saves three calls that may go anywhere.
  private static final byte OTHER = 0;
  private static final byte BOOLEAN = 1;
  private static final byte INT = 2;
  private static final byte LONG = 3;

  private final String name;
  private final Function<Object, Object[]> getter;
  private final Function<Object[], Object> constructor;
  private Field[] fields = {};
  private byte[] kinds = {};

  Message(String name, Function<Object, Object[]> getter, Function<Object[], Object> constructor) {
    this.name = name;
    this.getter = getter;
    this.constructor = constructor;
  }

  /** Apart from the constructor, since a field may hold this message again. */
  Message withFields(List<Field> all) {
    fields = all.toArray(Field[]::new);
    kinds = new byte[fields.length];
    for (int i = 0; i < fields.length; i++) {
      kinds[i] =
          switch (fields[i] instanceof Field.Single(Value value) ? value.zero() : null) {
            case Boolean _ -> BOOLEAN;
            case Integer _ -> INT;
            case Long _ -> LONG;
            case null, default -> OTHER;
          };
    }
    return this;
  }

  @Override
  public int wireType() {
    return WireFormat.WIRETYPE_START_GROUP;
  }

  @Override
  public void write(int number, Object value, CodedOutputStream out) throws IOException {
    out.writeTag(number, WireFormat.WIRETYPE_START_GROUP);
    Object[] components = getter.apply(value);
    for (int i = 0; i < kinds.length; i++) {
      if (kinds[i] == OTHER) {
        fields[i].write(i + 1, components[i], out);
        continue;
      }
      long plain =
          switch (kinds[i]) {
            case BOOLEAN -> (Boolean) components[i] ? 1 : 0;
            case INT -> Integer.toUnsignedLong((Integer) components[i]);
            default -> (Long) components[i];
          };
      if (plain != 0) {
        out.writeUInt64(i + 1, plain);
      }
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
      if (kinds[index] != OTHER && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_VARINT) {
        components[index] = box(kinds[index], in.stream().readRawVarint64());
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
      if (kinds[i] != OTHER) {
        components[i] = components[i] == null ? box(kinds[i], 0) : components[i];
        continue;
      }
      Object component = fields[i].finish(components[i]);
      if (component == null) {
        throw new MalformedException(name + " lacks field " + (i + 1));
      }
      components[i] = component;
    }
    return constructor.apply(components);
  }

  private static Object box(byte kind, long plain) {
    return switch (kind) {
      case BOOLEAN -> plain != 0;
      case INT -> (int) plain;
      default -> plain;
    };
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
