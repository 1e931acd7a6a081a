package io.skerry.base.codec.protobuf;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.codec.RecordAccess;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Fields numbered from 1. Those that a later release added are skipped. */
final class Message extends Value {
  // The form of a component. The first three are the commonest, and are coded in place.
  private static final byte BOOLEAN = 0;
  private static final byte INT = 1;
  private static final byte LONG = 2;

  /** Any other plain component. Its zero is left out. */
  static final byte PLAIN = 3;

  static final byte OPTIONAL = 4;
  static final byte LIST = 5;

  /** In its own order. The value codes a {@link Map.Entry}. */
  static final byte MAP = 6;

  /** One component, as its form and the type of its values on the wire. */
  record Field(byte form, Value value) {}

  private final String name;
  private final Supplier<RecordAccess> accessMaker;
  private @Nullable RecordAccess access;
  private byte[] forms = {};
  private Value[] values = {};

  Message(String name, Supplier<RecordAccess> accessMaker) {
    super(Wire.START, null);
    this.name = name;
    this.accessMaker = accessMaker;
  }

  /** Apart from the constructor, since a field may hold this message again. */
  Message withFields(List<Field> fields) {
    values = fields.stream().map(Field::value).toArray(Value[]::new);
    forms = new byte[values.length];
    for (int i = 0; i < forms.length; i++) {
      byte form = fields.get(i).form;
      forms[i] =
          switch (form == PLAIN ? values[i].zero : null) {
            case Boolean _ -> BOOLEAN;
            case Integer _ -> INT;
            case Long _ -> LONG;
            case null, default -> form;
          };
    }
    return this;
  }

  private RecordAccess access() {
    RecordAccess known = access;
    if (known == null) {
      known = accessMaker.get();
      access = known;
    }
    return known;
  }

  @Override
  void write(int number, Object value, ByteWriter out) {
    Wire.writeTag(number, Wire.START, out);
    Object[] components = access().components(value);
    for (int i = 0; i < forms.length; i++) {
      if (forms[i] >= PLAIN) {
        writeValues(i, components[i], out);
        continue;
      }
      long plain =
          switch (forms[i]) {
            case BOOLEAN -> (Boolean) components[i] ? 1 : 0;
            case INT -> Integer.toUnsignedLong((Integer) components[i]);
            default -> (Long) components[i];
          };
      if (plain != 0) {
        Wire.writeTag(i + 1, Wire.VARINT, out);
        out.writeVarLong(plain);
      }
    }
    Wire.writeTag(number, Wire.END, out);
  }

  private void writeValues(int index, Object component, ByteWriter out) {
    Value value = values[index];
    if (forms[index] == PLAIN) {
      if (value.zero == null || !value.zero.equals(component)) {
        value.write(index + 1, component, out);
      }
    } else if (component instanceof Optional<?> optional) {
      if (optional.isPresent()) {
        value.write(index + 1, optional.get(), out);
      }
    } else {
      Collection<?> items =
          forms[index] == LIST ? (List<?>) component : ((Map<?, ?>) component).entrySet();
      for (Object item : items) {
        value.write(index + 1, item, out);
      }
    }
  }

  @Override
  Object read(int number, ByteReader in) {
    Object[] components = new Object[forms.length];
    for (int tag = Wire.readTag(in); !Wire.isEnd(tag, number); tag = Wire.readTag(in)) {
      int index = Wire.numberOf(tag) - 1;
      int type = Wire.typeOf(tag);
      if (index >= forms.length) {
        Wire.skip(tag, in);
      } else if (forms[index] < PLAIN && type == Wire.VARINT) {
        components[index] = box(forms[index], in.readVarLong());
      } else if (type == values[index].wireType) {
        Object next = values[index].read(index + 1, in);
        components[index] = forms[index] < LIST ? next : add(components[index], next);
      } else {
        throw new MalformedException("field " + (index + 1) + " of " + name + " has another type");
      }
    }
    for (int i = 0; i < components.length; i++) {
      if (components[i] == null) {
        components[i] = absent(i);
      } else if (forms[i] > PLAIN) {
        components[i] = wrap(forms[i], components[i]);
      }
    }
    return access().constructChecked(components, name);
  }

  private static Object box(byte form, long plain) {
    return switch (form) {
      case BOOLEAN -> plain != 0;
      case INT -> (int) plain;
      default -> plain;
    };
  }

  @SuppressWarnings("unchecked")
  private static Object add(@Nullable Object soFar, Object next) {
    ArrayList<Object> items = soFar == null ? new ArrayList<>() : (ArrayList<Object>) soFar;
    items.add(next);
    return items;
  }

  private Object absent(int index) {
    Object component =
        switch (forms[index]) {
          case PLAIN -> values[index].zero;
          case OPTIONAL -> Optional.empty();
          case LIST -> List.of();
          case MAP -> Map.of();
          default -> box(forms[index], 0);
        };
    if (component == null) {
      throw new MalformedException(name + " lacks field " + (index + 1));
    }
    return component;
  }

  private static Object wrap(byte form, Object read) {
    if (form != MAP) {
      return form == LIST ? Collections.unmodifiableList((ArrayList<?>) read) : Optional.of(read);
    }
    Map<Object, Object> map = new LinkedHashMap<>();
    for (Object entry : (ArrayList<?>) read) {
      map.put(((Map.Entry<?, ?>) entry).getKey(), ((Map.Entry<?, ?>) entry).getValue());
    }
    return Collections.unmodifiableMap(map);
  }
}
