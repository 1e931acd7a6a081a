package io.skerry.base.codec;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Codes a value of a sealed interface as its {@link Tag}, then its record. */
final class SealedCodec implements Codec<Object> {
  private record Case(int tag, Class<?> type, Codec<Object> codec) {}

  private final Class<?> root;
  private final Map<Class<?>, Case> byClass = new HashMap<>();
  private final Map<Integer, Case> byTag = new HashMap<>();

  SealedCodec(Class<?> root) {
    this.root = root;
  }

  void addCasesOf(Class<?> sealed) {
    for (Class<?> type : sealed.getPermittedSubclasses()) {
      if (type.isInterface()) {
        addCasesOf(type);
        continue;
      }
      Tag tag = Objects.requireNonNull(type.getAnnotation(Tag.class), () -> type + " has no @Tag");
      Case added = new Case(tag.value(), type, DerivedCodecs.forClass(type));
      Case clash = byTag.put(tag.value(), added);
      if (clash != null && !clash.type.equals(type)) {
        throw new IllegalArgumentException(type + " has the tag of " + clash.type);
      }
      byClass.put(type, added);
    }
  }

  @Override
  public void write(Object value, ByteWriter out) {
    Case found = Objects.requireNonNull(byClass.get(value.getClass()));
    out.writeVarInt(found.tag);
    found.codec.write(value, out);
  }

  @Override
  public Object read(ByteReader in) {
    int tag = in.readVarInt();
    Case found = byTag.get(tag);
    if (found == null) {
      throw new MalformedException("unknown " + root.getSimpleName() + " " + tag);
    }
    return found.codec.read(in);
  }
}
