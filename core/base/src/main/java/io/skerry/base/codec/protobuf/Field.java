package io.skerry.base.codec.protobuf;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One component of a record, as the values that stand for it on the wire: none, one or many. */
sealed interface Field {
  Value value();

  void write(int number, Object component, CodedOutputStream out) throws IOException;

  /** Takes in one more value. What it returns comes back as {@code soFar}, which starts null. */
  default Object add(@Nullable Object soFar, Object next) {
    return next;
  }

  /** The component, or null if it is absent and has no zero. */
  @Nullable Object finish(@Nullable Object soFar);

  /** A plain component. Its zero is left out. */
  record Single(Value value) implements Field {
    @Override
    public void write(int number, Object component, CodedOutputStream out) throws IOException {
      if (!component.equals(value.zero())) {
        value.write(number, component, out);
      }
    }

    @Override
    public @Nullable Object finish(@Nullable Object soFar) {
      return soFar != null ? soFar : value.zero();
    }
  }

  /** An {@link Optional}. */
  record Maybe(Value value) implements Field {
    @Override
    public void write(int number, Object component, CodedOutputStream out) throws IOException {
      Optional<?> optional = (Optional<?>) component;
      if (optional.isPresent()) {
        value.write(number, optional.get(), out);
      }
    }

    @Override
    public Object finish(@Nullable Object soFar) {
      return Optional.ofNullable(soFar);
    }
  }

  /** A {@link List}. */
  record Repeated(Value value) implements Field {
    @Override
    public void write(int number, Object component, CodedOutputStream out) throws IOException {
      for (Object item : (List<?>) component) {
        value.write(number, item, out);
      }
    }

    @Override
    @SuppressWarnings("unchecked")
    public Object add(@Nullable Object soFar, Object next) {
      List<Object> list = soFar == null ? new ArrayList<>() : (List<Object>) soFar;
      list.add(next);
      return list;
    }

    @Override
    public Object finish(@Nullable Object soFar) {
      return soFar == null ? List.of() : Collections.unmodifiableList((List<?>) soFar);
    }
  }

  /** A {@link Map}, in its own order. The value codes a {@link Map.Entry}. */
  record Entries(Value value) implements Field {
    @Override
    public void write(int number, Object component, CodedOutputStream out) throws IOException {
      for (Map.Entry<?, ?> entry : ((Map<?, ?>) component).entrySet()) {
        value.write(number, entry, out);
      }
    }

    @Override
    @SuppressWarnings("unchecked")
    public Object add(@Nullable Object soFar, Object next) {
      Map<Object, Object> map = soFar == null ? new LinkedHashMap<>() : (Map<Object, Object>) soFar;
      Map.Entry<?, ?> entry = (Map.Entry<?, ?>) next;
      map.put(entry.getKey(), entry.getValue());
      return map;
    }

    @Override
    public Object finish(@Nullable Object soFar) {
      return soFar == null ? Map.of() : Collections.unmodifiableMap((Map<?, ?>) soFar);
    }
  }
}
