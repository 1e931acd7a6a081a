package io.skerry.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.NameKeptApart;
import io.skerry.base.Spelling;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/** What {@link Spellings} needs of a schema: the names that have other spellings, as hashes. */
public final class SpelledNames {
  private static final int FIXED_BYTES = 256;

  private static final long FNV_PRIME = 0x100000001B3L;
  private static final long FNV_BASIS = 0xCBF29CE484222325L;

  /** Its names are as they were sent, also if they came {@linkplain #isKeptApart kept apart}. */
  private final Schema schema;

  private final int kind;
  private final boolean keptApart;
  private final BitSet mayClash = new BitSet();
  private final long[] hashes;
  private final String measurement;
  private final int spelling;
  private final Slice suffix;

  private SpelledNames(Schema schema, boolean keptApart) {
    this.schema = schema;
    kind = schema.kind();
    this.keptApart = keptApart;
    Slice prefix = schema.prefix();
    measurement = new String(prefix.array(), prefix.offset(), prefix.length() - 1, UTF_8);
    spelling = keptApart ? Spelling.NO_LINE : Spelling.of(measurement);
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
    int kind = schema.kind();
    if (kind == 0) {
      return null;
    }
    boolean keptApart = kind == Schema.KEPT_APART;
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
    return FIXED_BYTES + 3L * suffix.length() + schema.bytes().array().length + 9L * hashes.length;
  }

  /** The first field from one on whose name has other spellings, or -1. */
  int next(int field) {
    return mayClash.nextSetBit(field);
  }

  public long hashOf(int field) {
    return hashes[field];
  }

  public int spelling() {
    return spelling;
  }

  public String measurement() {
    return measurement;
  }

  /** Gives the names as they were sent. */
  public void forEachName(Schema.NameVisitor visitor) {
    schema.forEachName(visitor);
  }

  /** The name that a field has if it is kept apart. */
  public String keptApart(int field) {
    return NameKeptApart.of(schema.name(field), measurement);
  }

  /** A number in which the spellings of one name differ. */
  int measurementLength() {
    return measurement.length();
  }

  long hashOfMeasurement(int db) {
    return Start.of(db).and(schema.prefix(), _ -> 0).hash;
  }

  /** For each field, a sum over the {@linkplain #hashOfMeasurement hashes} that can give it. */
  int[] sumOverMeasurements(int db, LongToIntFunction term) {
    ByteReader in = new ByteReader(schema.bytes());
    int[] sums = new int[in.readCount()];
    Start prefix = Start.of(db).and(in.readSized(), term);
    for (int field = 0; field < sums.length; field++) {
      sums[field] = prefix.and(in.readSized(), term).sum;
    }
    return sums;
  }

  /** A name up to some byte. One pass gives the hash at each of its underscores. */
  private record Start(long hash, int sum) {
    static Start of(int db) {
      return new Start((FNV_BASIS ^ db) * FNV_PRIME, 0);
    }

    Start and(Slice more, LongToIntFunction term) {
      long next = hash;
      int total = sum;
      for (int at = more.offset(); at < more.end(); at++) {
        next = (next ^ more.array()[at]) * FNV_PRIME;
        total += more.array()[at] == '_' ? term.applyAsInt(next) : 0;
      }
      return new Start(next, total);
    }
  }

  boolean isOfLevel4() {
    return kind == Schema.OF_LINE_AT_LEVEL_4;
  }

  /** Whether it {@link #isKeptApart}, or is {@linkplain Schema#ofRenamed a line that was}. */
  public boolean cameRenamed() {
    return keptApart || kind == Schema.OF_RENAMED_LINE;
  }

  /** See {@link Schema#ofKeptApart}. */
  public boolean isKeptApart() {
    return keptApart;
  }
}
