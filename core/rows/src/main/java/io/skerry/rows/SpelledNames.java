package io.skerry.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.NameKeptApart;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What {@link Spellings} needs of a schema: the names that have other spellings, as hashes. */
public final class SpelledNames {
  private static final int FIXED_BYTES = 256;

  private final int kind;
  private final boolean keptApart;
  private final BitSet mayClash = new BitSet();
  private final long[] hashes;

  /** The length of the line's measurement, and what a name gets if it is kept apart. */
  private final int measurementLength;

  private final Slice suffix;

  private SpelledNames(Schema schema, boolean keptApart) {
    this.keptApart = keptApart;
    Slice spelling = schema.spelling();
    kind = spelling.array()[spelling.offset()];
    Slice prefix = schema.prefix();
    String measurement = new String(prefix.array(), prefix.offset(), prefix.length() - 1, UTF_8);
    measurementLength = measurement.length();
    suffix = Slice.of(NameKeptApart.of("", measurement).getBytes(UTF_8));
    boolean all = measurement.contains("_");
    hashes = new long[schema.size()];
    schema.forEachName(
        (field, name) -> {
          if (all || hasUnderscore(name, prefix.length())) {
            mayClash.set(field);
            hashes[field] = Partitioner.hash(name.array(), 0, name.size());
          }
        });
  }

  /** Null if all of a schema's names are stored as they are, whatever else is written. */
  public static @Nullable SpelledNames of(Schema schema) {
    Slice spelling = schema.spelling();
    if (spelling.length() == 0) {
      return null;
    }
    boolean keptApart = spelling.array()[spelling.offset()] == Schema.KEPT_APART;
    if (keptApart) {
      String stored = schema.names().getFirst();
      String added = NameKeptApart.spellingOf(stored);
      if (added.isEmpty()) {
        return null;
      }
      schema = Schema.ofSpelling(NameKeptApart.asSent(stored), added);
    }
    SpelledNames names = new SpelledNames(schema, keptApart);
    return names.mayClash.isEmpty() ? null : names;
  }

  /**
   * Gives each name that rows may be stored under if a text is their schema, and none if it cannot
   * be. A name is valid only during the call.
   */
  public static void forEachPossible(Slice text, Consumer<Slice> names) {
    if (!Schema.isFormOf(text)) {
      return;
    }
    Schema schema = new Schema(text);
    SpelledNames spelled = of(schema);
    schema.forEachName(
        (field, name) -> {
          names.accept(name.slice());
          if (spelled != null && spelled.mayClash.get(field)) {
            name.write(spelled.suffix);
            names.accept(name.slice());
          }
        });
  }

  private static boolean hasUnderscore(ByteWriter name, int from) {
    for (int at = from; at < name.size(); at++) {
      if (name.array()[at] == '_') {
        return true;
      }
    }
    return false;
  }

  /** What a name gets if it is kept apart. */
  public Slice suffix() {
    return suffix;
  }

  public long heapBytes() {
    return FIXED_BYTES + suffix.length() + 9L * hashes.length;
  }

  /** The first field from one on whose name has other spellings, or -1. */
  int next(int field) {
    return mayClash.nextSetBit(field);
  }

  long hashOf(int field) {
    return hashes[field];
  }

  /** A number in which the spellings of one name differ. */
  int spelling() {
    return measurementLength;
  }

  boolean isOfLevel4() {
    return kind == Schema.OF_LINE_AT_LEVEL_4;
  }

  /** See {@link Schema#ofKeptApart}. */
  boolean isKeptApart() {
    return keptApart;
  }
}
