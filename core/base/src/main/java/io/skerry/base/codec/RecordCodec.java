package io.skerry.base.codec;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;

/** Codes a record as its components in order. */
final class RecordCodec implements Codec<Object> {
  private record Component(Method accessor, Codec<Object> codec) {}

  private final List<Component> components = new ArrayList<>();
  private final Constructor<?> constructor;

  RecordCodec(Class<?> type) {
    if (!type.isRecord()) {
      throw new IllegalArgumentException("no codec for " + type);
    }
    List<Class<?>> types = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      Method accessor = component.getAccessor();
      accessor.setAccessible(true);
      components.add(new Component(accessor, DerivedCodecs.forType(component.getGenericType())));
      types.add(component.getType());
    }
    try {
      constructor = type.getDeclaredConstructor(types.toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new LinkageError("a record has its canonical constructor", e);
    }
    constructor.setAccessible(true);
  }

  @Override
  public void write(Object value, ByteWriter out) {
    try {
      for (Component component : components) {
        component.codec.write(component.accessor.invoke(value), out);
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read " + value.getClass(), e);
    }
  }

  @Override
  public Object read(ByteReader in) {
    Object[] values = new Object[components.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = components.get(i).codec.read(in);
    }
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new MalformedException("not a valid " + constructor.getName(), e);
    }
  }
}
