package io.skerry.base.codec.protobuf;

import io.skerry.base.codec.RecordAccess;
import io.skerry.base.codec.RecordShape;
import io.skerry.base.codec.protobuf.Message.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds how each Java type goes on the wire. */
final class Values {
  private static final Map<Class<?>, Value> KNOWN = Scalar.byClass();

  private Values() {}

  static synchronized Value of(Class<?> type) {
    Value known = KNOWN.get(type);
    if (known != null) {
      return known;
    }
    if (type.isEnum()) {
      return Scalar.forEnum(type);
    }
    // Each is known before its parts are, since a part may hold the whole again.
    if (type.isSealed() && type.isInterface()) {
      OneOf oneOf = new OneOf(type);
      KNOWN.put(type, oneOf);
      RecordShape.kindsOf(type).forEach((tag, kind) -> oneOf.add(tag, kind, of(kind)));
      return oneOf;
    }
    RecordShape shape = new RecordShape(type);
    Message message = new Message(type.getSimpleName(), shape::access);
    KNOWN.put(type, message);
    return message.withFields(shape.componentTypes().stream().map(Values::field).toList());
  }

  private static Field field(Type type) {
    if (!(type instanceof ParameterizedType generic)) {
      return new Field(Message.PLAIN, of((Class<?>) type));
    }
    Type[] arguments = generic.getActualTypeArguments();
    if (generic.getRawType().equals(List.class)) {
      return new Field(Message.LIST, element(arguments[0]));
    } else if (generic.getRawType().equals(Optional.class)) {
      return new Field(Message.OPTIONAL, element(arguments[0]));
    } else if (generic.getRawType().equals(Map.class)) {
      return new Field(
          Message.MAP,
          new Message("an entry", EntryAccess::new)
              .withFields(List.of(field(arguments[0]), field(arguments[1]))));
    }
    throw new IllegalArgumentException("no codec for " + type);
  }

  /** The wire has no list of lists, so an inner collection is field 1 of a message of its own. */
  private static Value element(Type type) {
    return type instanceof Class<?> plain
        ? of(plain)
        : new Message(type.getTypeName(), WrapperAccess::new).withFields(List.of(field(type)));
  }

  private static final class EntryAccess extends RecordAccess {
    @Override
    public Object[] components(Object entry) {
      return new Object[] {
        ((Map.Entry<?, ?>) entry).getKey(), ((Map.Entry<?, ?>) entry).getValue()
      };
    }

    @Override
    public Object construct(Object[] components) {
      return Map.entry(components[0], components[1]);
    }
  }

  private static final class WrapperAccess extends RecordAccess {
    @Override
    public Object[] components(Object value) {
      return new Object[] {value};
    }

    @Override
    public Object construct(Object[] components) {
      return components[0];
    }
  }
}
