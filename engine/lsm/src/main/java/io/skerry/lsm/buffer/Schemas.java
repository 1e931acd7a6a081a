package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Keys;
import io.skerry.rows.SpelledNames;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A buffer's schemas at one moment, as batches have them. A schema stores the start that its names
 * share once, and so the names are never spelled out here: they can be 200 times its size.
 *
 * @param starts schema {@code n} begins at {@code bytes[starts[n]]}
 * @param renamings by schema, and perhaps too short. Schemas that differ only here share their
 *     bytes
 */
record Schemas(byte[] bytes, int[] starts, @Nullable Renaming[] renamings, int count) {
  /** The fields whose names have their spelling added. */
  record Renaming(SpelledNames names, BitSet fields) {}

  /** Receives a field of a schema, and where the rest of its name is. */
  @FunctionalInterface
  interface FieldVisitor {
    void visit(int field, int suffixAt);
  }

  int fieldCount(int schema) {
    return new ByteReader(new Slice(bytes, starts[schema], bytes.length - starts[schema]))
        .readVarInt();
  }

  void forEachField(int schema, FieldVisitor visitor) {
    int fields = fieldCount(schema);
    int suffixAt = Keys.textEnd(bytes, prefixAt(schema));
    for (int field = 0; field < fields; field++, suffixAt = Keys.textEnd(bytes, suffixAt)) {
      visitor.visit(field, suffixAt);
    }
  }

  /** Spells out a field's metric name in {@code scratch}. */
  Slice name(int schema, int field, int suffixAt, ByteWriter scratch) {
    scratch.reset();
    scratch.write(text(prefixAt(schema)));
    scratch.write(text(suffixAt));
    Renaming renaming = renamingOf(schema);
    if (renaming != null && renaming.fields.get(field)) {
      scratch.write(renaming.names.suffix());
    }
    return scratch.slice();
  }

  /** Whether each of a schema's names is just its prefix and a suffix. */
  boolean isPlain(int schema) {
    return renamingOf(schema) == null;
  }

  private @Nullable Renaming renamingOf(int schema) {
    return schema < renamings.length ? renamings[schema] : null;
  }

  /** A prefix or suffix. */
  Slice text(int at) {
    int start = Keys.textStart(bytes, at);
    return new Slice(bytes, start, Keys.textEnd(bytes, at) - start);
  }

  int length(int at) {
    return Keys.textEnd(bytes, at) - Keys.textStart(bytes, at);
  }

  /** Where the suffix is that follows a prefix or suffix. */
  int after(int at) {
    return Keys.textEnd(bytes, at);
  }

  int prefixAt(int schema) {
    int at = starts[schema];
    while (bytes[at] < 0) {
      at++;
    }
    return at + 1;
  }
}
