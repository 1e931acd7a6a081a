package io.skerry.base.codec;

import io.skerry.base.bytes.MalformedException;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Takes records of one class apart and puts them together. */
public final class RecordShape {
  private final Class<?> type;

  /** Made on first use, since a process meets few of the kinds of message. A race makes two. */
  private @Nullable RecordAccess access;

  public RecordShape(Class<?> type) {
    if (!type.isRecord()) {
      throw new IllegalArgumentException("no codec for " + type);
    }
    this.type = type;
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
    return Arrays.stream(type.getRecordComponents()).map(RecordComponent::getGenericType).toList();
  }

  public Object[] components(Object record) {
    return access().components(record);
  }

  /** Throws {@link MalformedException} if the record's constructor refuses the components. */
  public Object construct(Object[] components) {
    return access().constructChecked(components, type.getName());
  }

  public RecordAccess access() {
    RecordAccess known = access;
    if (known == null) {
      known = RecordAccess.of(type);
      access = known;
    }
    return known;
  }
}
