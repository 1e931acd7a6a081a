package io.skerry.lsm.buffer;

import io.skerry.base.Spelling;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Keys;
import io.skerry.rows.SpelledNames;
import io.skerry.series.Selection;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A buffer's schemas at one moment, as batches have them. A schema stores the start that its names
 * share once, and so the names are never spelled out here: they can be 200 times its size.
 *
 * @param starts schema {@code n} begins at {@code bytes[starts[n]]}
 * @param spelled by schema, and perhaps too short. The writer may put more fields in doubt later
 */
record Schemas(
    byte[] bytes, int[] starts, @Nullable Spelled[] spelled, int count, boolean anyInDoubt) {
  static final int NO_FIELD = -1;
  static final int SEVERAL_FIELDS = -2;

  /**
   * Names that have other spellings.
   *
   * @param renamed the fields whose names have their spelling added
   * @param inDoubt those of which {@link Naming} decides that for each stream
   * @param dbs the {@linkplain io.skerry.rows.Spellings#dbOf dbs} of the streams in doubt
   */
  record Spelled(SpelledNames names, BitSet renamed, BitSet inDoubt, BitSet dbs) {
    Spelled doubting(BitSet fields, int db) {
      if (fields.isEmpty()) {
        return this;
      }
      fields.or(inDoubt);
      BitSet more = new BitSet();
      more.or(dbs);
      more.set(db);
      return new Spelled(names, renamed, fields, more);
    }

    boolean isOpen(int field) {
      return inDoubt.get(field) && !renamed.get(field);
    }
  }

  /** A schema with further fields renamed. */
  record Variant(int schema, BitSet renamed) {}

  /** A copy that the writer does not change, with further schemas that share their bytes. */
  Schemas and(List<Variant> variants) {
    int all = count + variants.size();
    var copy =
        new Schemas(
            bytes, Arrays.copyOf(starts, all), Arrays.copyOf(spelled, all), all, anyInDoubt);
    for (int schema = count; schema < all; schema++) {
      Variant variant = variants.get(schema - count);
      Spelled original = Objects.requireNonNull(copy.spelled[variant.schema]);
      BitSet renamed = new BitSet();
      renamed.or(original.renamed);
      renamed.or(variant.renamed);
      copy.starts[schema] = starts[variant.schema];
      copy.spelled[schema] = new Spelled(original.names, renamed, original.inDoubt, original.dbs);
    }
    return copy;
  }

  @Nullable Spelled spelled(int schema) {
    return schema < spelled.length ? spelled[schema] : null;
  }

  /** The {@link Spelling} of the series that a schema's rows make, if it can matter. */
  int spelling(int schema) {
    Spelled known = spelled(schema);
    return known == null ? Spelling.NO_LINE : known.names.spelling();
  }

  /** Gives the hash of each name in doubt that a selection accepts as it is or renamed. */
  void namesInDoubt(Selection selection, LongConsumer found) {
    for (int schema = 0; anyInDoubt && schema < count; schema++) {
      Spelled each = spelled(schema);
      if (each != null && !each.inDoubt.isEmpty()) {
        each.names.forEachName(
            (field, name) -> {
              int sent = name.size();
              name.write(each.names.suffix());
              if (each.isOpen(field)
                  && (selection.matchesMetric(name.array(), 0, sent)
                      || selection.matchesMetric(name.array(), 0, name.size()))) {
                found.accept(each.names.hashOf(field));
              }
            });
      }
    }
  }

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
    Spelled names = spelled(schema);
    if (names != null && names.renamed.get(field)) {
      scratch.write(names.names.suffix());
    }
    return scratch.slice();
  }

  /** The field that has a metric's name, or {@link #NO_FIELD} or {@link #SEVERAL_FIELDS}. */
  int fieldNamed(int schema, Slice metric) {
    int at = prefixAt(schema);
    int shared = length(at);
    if (shared > metric.length() || !hasTextAt(at, metric, 0, shared)) {
      return NO_FIELD;
    }
    boolean isPlain = isPlain(schema);
    int found = NO_FIELD;
    for (int field = 0, fields = fieldCount(schema); field < fields; field++) {
      at = after(at);
      if (isPlain
          ? hasTextAt(at, metric, shared, metric.length())
          : metric.equals(name(schema, field, at, new ByteWriter()))) {
        found = found == NO_FIELD ? field : SEVERAL_FIELDS;
      }
    }
    return found;
  }

  private boolean hasTextAt(int at, Slice other, int from, int to) {
    int start = Keys.textStart(bytes, at);
    int offset = other.offset();
    return Arrays.equals(bytes, start, after(at), other.array(), offset + from, offset + to);
  }

  /** Whether each of a schema's names is just its prefix and a suffix. */
  boolean isPlain(int schema) {
    Spelled names = spelled(schema);
    return names == null || names.renamed.isEmpty();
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
