package io.skerry.cli.schema;

import static java.util.stream.Collectors.joining;

import io.skerry.base.codec.RecordShape;
import io.skerry.base.format.Levels;
import io.skerry.base.format.Since;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The shape of everything that a release sends or stores.
 *
 * @param level the release's newest format level
 * @param messages the type of each protocol
 * @param stored the type of each stored format and version
 */
record Schema(
    int level, Map<String, String> messages, Map<String, String> stored, Map<String, Shape> types) {
  /** What a type's members are. */
  enum Sort {
    FIELDS,
    KINDS,
    CONSTANTS
  }

  /**
   * A named type.
   *
   * @param members maps "1 slot", a tag or a constant to a type, such as {@code List<long>}
   * @param gained the format level of each field or constant that the type has gained
   */
  record Shape(Sort sort, int since, Map<String, String> members, Map<String, Integer> gained) {}

  static Schema of(int level, Map<String, Class<?>> messages, Map<String, Class<?>> stored) {
    Schema schema = new Schema(level, new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    messages.forEach((name, type) -> schema.messages.put(name, schema.describe(type)));
    stored.forEach((name, type) -> schema.stored.put(name, schema.describe(type)));
    return schema;
  }

  private String describe(Type type) {
    if (type instanceof ParameterizedType generic) {
      return Arrays.stream(generic.getActualTypeArguments())
          .map(this::describe)
          .collect(joining(",", describe(generic.getRawType()) + "<", ">"));
    }
    Class<?> plain = (Class<?>) type;
    boolean sealed = plain.isSealed() && plain.isInterface();
    if (!plain.isRecord() && !plain.isEnum() && !sealed) {
      return plain.getSimpleName();
    }
    String name = plain.getCanonicalName().replace("io.skerry.", "");
    if (!types.containsKey(name)) {
      Sort sort = sealed ? Sort.KINDS : plain.isEnum() ? Sort.CONSTANTS : Sort.FIELDS;
      Shape shape = new Shape(sort, Levels.of(plain), new LinkedHashMap<>(), new TreeMap<>());
      types.put(name, shape);
      addMembers(plain, shape);
    }
    return name;
  }

  private void addMembers(Class<?> type, Shape shape) {
    Map<String, String> members = shape.members;
    switch (shape.sort) {
      case KINDS ->
          RecordShape.kindsOf(type)
              .forEach((tag, kind) -> members.put("tag " + tag, describe(kind)));
      case CONSTANTS -> {
        for (Field constant : type.getFields()) {
          if (constant.isEnumConstant()) {
            members.put(constant.getName(), "");
            noteLevel(shape, constant.getName(), constant);
          }
        }
      }
      case FIELDS -> {
        for (RecordComponent field : type.getRecordComponents()) {
          String member = (members.size() + 1) + " " + field.getName();
          members.put(member, describe(field.getGenericType()));
          noteLevel(shape, member, field);
        }
      }
    }
  }

  private static void noteLevel(Shape shape, String member, AnnotatedElement declaration) {
    if (declaration.isAnnotationPresent(Since.class)) {
      shape.gained.put(member, Levels.of(declaration));
    }
  }
}
