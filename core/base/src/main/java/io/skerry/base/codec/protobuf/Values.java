package io.skerry.base.codec.protobuf;

import io.skerry.base.codec.RecordShape;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds how each Java type goes on the wire. */
final class Values {
  private static final Map<Class<?>, Value> KNOWN = Scalars.byClass();

  private Values() {}

  static synchronized Value of(Class<?> type) {
    Value known = KNOWN.get(type);
    if (known != null) {
      return known;
    }
    if (type.isEnum()) {
      return Scalars.forEnum(type);
    }
    // Each is known before its parts are, since a part may hold the whole again.
    if (type.isSealed() && type.isInterface()) {
      OneOf oneOf = new OneOf(type);
      KNOWN.put(type, oneOf);
      RecordShape.kindsOf(type).forEach((tag, kind) -> oneOf.add(tag, kind, of(kind)));
      return oneOf;
    }
    RecordShape shape = new RecordShape(type);
    Message message = new Message(type.getSimpleName(), shape::components, shape::construct);
    KNOWN.put(type, message);
    return message.withFields(shape.componentTypes().stream().map(Values::field).toList());
  }

  private static Field field(Type type) {
    if (!(type instanceof ParameterizedType generic)) {
      return new Field.Single(of((Class<?>) type));
    }
    Type[] arguments = generic.getActualTypeArguments();
    if (generic.getRawType().equals(List.class)) {
      return new Field.Repeated(element(arguments[0]));
    } else if (generic.getRawType().equals(Optional.class)) {
      return new Field.Maybe(element(arguments[0]));
    } else if (generic.getRawType().equals(Map.class)) {
      return new Field.Entries(
          new Message("an entry", Values::keyAndValue, parts -> Map.entry(parts[0], parts[1]))
              .withFields(List.of(field(arguments[0]), field(arguments[1]))));
    }
    throw new IllegalArgumentException("no codec for " + type);
  }

  private static Object[] keyAndValue(Object entry) {
    return new Object[] {((Map.Entry<?, ?>) entry).getKey(), ((Map.Entry<?, ?>) entry).getValue()};
  }

  /** The wire has no list of lists, so an inner collection is field 1 of a message of its own. */
  private static Value element(Type type) {
    return type instanceof Class<?> plain
        ? of(plain)
        : new Message(type.getTypeName(), value -> new Object[] {value}, parts -> parts[0])
            .withFields(List.of(field(type)));
  }
}
