package io.skerry.base.codec;

import io.skerry.base.bytes.MalformedException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Takes records of one class apart and puts them together. */
public final class RecordShape {
  private final Method[] accessors;
  private final Constructor<?> constructor;

  public RecordShape(Class<?> type) {
    if (!type.isRecord()) {
      throw new IllegalArgumentException("no codec for " + type);
    }
    RecordComponent[] components = type.getRecordComponents();
    accessors = Arrays.stream(components).map(RecordComponent::getAccessor).toArray(Method[]::new);
    try {
      constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new LinkageError("a record has its canonical constructor", e);
    }
    Method.setAccessible(accessors, true);
    constructor.setAccessible(true);
  }

  /** The records of a sealed interface, at any depth, by {@link Tag}. */
  public static Map<Integer, Class<?>> kindsOf(Class<?> sealed) {
    Map<Integer, Class<?>> kinds = new TreeMap<>();
    addKinds(sealed, kinds);
    return kinds;
  }

  private static void addKinds(Class<?> sealed, Map<Integer, Class<?>> kinds) {
    for (Class<?> type : sealed.getPermittedSubclasses()) {
      if (type.isInterface()) {
        addKinds(type, kinds);
        continue;
      }
      Tag tag = Objects.requireNonNull(type.getAnnotation(Tag.class), () -> type + " has no @Tag");
      if (tag.value() < 1) {
        throw new IllegalArgumentException(type + " needs a @Tag of 1 or more");
      }
      Class<?> clash = kinds.put(tag.value(), type);
      if (clash != null && !clash.equals(type)) {
        throw new IllegalArgumentException(type + " has the tag of " + clash);
      }
    }
  }

  public List<Type> componentTypes() {
    return Arrays.stream(accessors).map(Method::getGenericReturnType).toList();
  }

  public Object component(Object record, int index) {
    try {
      return accessors[index].invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read " + record.getClass(), e);
    }
  }

  /** Throws {@link MalformedException} if the record's constructor refuses the components. */
  public Object construct(Object[] components) {
    try {
      return constructor.newInstance(components);
    } catch (ReflectiveOperationException e) {
      throw new MalformedException("not a valid " + constructor.getName(), e);
    }
  }
}
