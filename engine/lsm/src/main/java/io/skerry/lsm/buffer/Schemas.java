package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Keys;

/**
 * A buffer's schemas at one moment, as batches have them. A schema stores the start that its names
 * share once, and so the names are never spelled out here: they can be 200 times its size.
 *
 * @param starts schema {@code n} begins at {@code bytes[starts[n]]}
 */
record Schemas(byte[] bytes, int[] starts, int count) {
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
  Slice name(int schema, int suffixAt, ByteWriter scratch) {
    scratch.reset();
    scratch.write(text(prefixAt(schema)));
    scratch.write(text(suffixAt));
    return scratch.slice();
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
