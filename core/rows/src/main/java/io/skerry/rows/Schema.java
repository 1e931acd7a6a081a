package io.skerry.rows;

import io.skerry.base.NameKeptApart;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The metric names of a row's values, in order, with no name twice. Equal bytes mean equal names,
 * but one name may appear in any number of schemas. After the names it may say how their sender
 * {@linkplain Spellings spelled} them.
 */
public final class Schema {
  /** Receives a name, which is valid only during the call. It may write on behind the name. */
  @FunctionalInterface
  public interface NameVisitor {
    void visit(int field, ByteWriter name);
  }

  /** The byte after the names at format level 4: their prefix is a line's measurement. */
  static final int OF_LINE_AT_LEVEL_4 = 1;

  /** From level 5, like all that follow. */
  static final int OF_LINE = 2;

  /** There is one name, which came with its spelling added, as in an import. */
  static final int KEPT_APART = 3;

  /** Like {@link #OF_LINE}, for points that were stored with their spelling added. */
  static final int OF_RENAMED_LINE = 4;

  private final Slice bytes;
  private final int hash;

  /** Wraps the form that a schema has in a batch. */
  public Schema(Slice bytes) {
    this.bytes = bytes;
    this.hash = (int) Partitioner.hash(bytes.array(), bytes.offset(), bytes.length());
  }

  public static Schema of(String... names) {
    return of("", List.of(names));
  }

  /** Names with a shared start, which is stored once: a batch is often only a row or two. */
  public static Schema of(String prefix, List<String> suffixes) {
    ByteWriter out = new ByteWriter();
    out.writeVarInt(suffixes.size());
    out.writeString(prefix);
    suffixes.forEach(out::writeString);
    return new Schema(Slice.of(out.toArray()));
  }

  /** The names of a line's fields, which say where the measurement ends. */
  public static Schema ofLine(String measurement, List<String> fields) {
    return of(measurement + "_", fields).spelled(OF_LINE);
  }

  public static Schema ofLineAtLevel4(String measurement, List<String> fields) {
    return of(measurement + "_", fields).spelled(OF_LINE_AT_LEVEL_4);
  }

  /** One name, as if it came in a line with a measurement that can give it. */
  public static Schema ofSpelling(String name, String measurement) {
    return ofLine(measurement, List.of(name.substring(measurement.length() + 1)));
  }

  /** The same, but it is renamed unless lines of this measurement have the series. */
  public static Schema ofRenamed(String name, String measurement) {
    return of(measurement + "_", List.of(name.substring(measurement.length() + 1)))
        .spelled(OF_RENAMED_LINE);
  }

  /** One {@link NameKeptApart}, under which the sender of that spelling is to go on. */
  public static Schema ofKeptApart(String name) {
    return of(name).spelled(KEPT_APART);
  }

  private Schema spelled(int kind) {
    ByteWriter out = new ByteWriter();
    out.write(bytes);
    out.writeByte(kind);
    return new Schema(Slice.of(out.toArray()));
  }

  /** Whether a text has the form of a schema, as a few keys do too. */
  static boolean isFormOf(Slice text) {
    byte[] array = text.array();
    // The count comes first, and then the length of the prefix and of each suffix.
    long at = text.offset();
    boolean unprefixed = false;
    long last = 1;
    for (long index = 0; index <= last; index++) {
      long number = 0;
      int next = -1;
      for (int shift = 0; next < 0; shift += 7) {
        if (at >= text.end() || shift > Integer.SIZE) {
          return false;
        }
        next = array[(int) at++];
        number |= (next & 0x7FL) << shift;
      }
      last += index == 0 ? number : 0;
      at += index == 0 ? 0 : number;
      unprefixed |= index == 1 && number == 0;
    }
    if (at >= text.end()) {
      return at == text.end();
    }
    return switch (array[(int) at++]) {
      case KEPT_APART -> last == 2 && at == text.end();
      case OF_LINE_AT_LEVEL_4, OF_LINE, OF_RENAMED_LINE -> !unprefixed && at == text.end();
      default -> false;
    };
  }

  Slice prefix() {
    ByteReader in = new ByteReader(bytes);
    in.readCount();
    return in.readSized();
  }

  /** The byte that follows the names, or zero. */
  int kind() {
    ByteReader in = new ByteReader(bytes);
    for (int texts = 1 + in.readCount(); texts > 0; texts--) {
      in.skip(in.readVarInt());
    }
    return in.hasRemaining() ? bytes.array()[in.position()] : 0;
  }

  /** Spells out one name at a time, since all together can be 200 times the schema's size. */
  public void forEachName(NameVisitor visitor) {
    ByteReader in = new ByteReader(bytes);
    int count = in.readCount();
    Slice prefix = in.readSized();
    ByteWriter name = new ByteWriter();
    for (int field = 0; field < count; field++) {
      name.reset();
      name.write(prefix);
      name.write(in.readSized());
      visitor.visit(field, name);
    }
  }

  public Slice bytes() {
    return bytes;
  }

  public int size() {
    return new ByteReader(bytes).readVarInt();
  }

  /** Decodes the full names. */
  public List<String> names() {
    ByteReader in = new ByteReader(bytes);
    int count = in.readCount();
    String prefix = in.readString();
    List<String> names = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      names.add(prefix + in.readString());
    }
    return names;
  }

  /** Decodes one full name. */
  public String name(int place) {
    ByteReader in = new ByteReader(bytes);
    Objects.checkIndex(place, in.readCount());
    String prefix = in.readString();
    for (int index = 0; index < place; index++) {
      in.skip(in.readVarInt());
    }
    return prefix + in.readString();
  }

  /** This schema without the names at some places. */
  public Schema without(BitSet places) {
    ByteReader in = new ByteReader(bytes);
    int count = in.readCount();
    String prefix = in.readString();
    List<String> suffixes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      String suffix = in.readString();
      if (!places.get(index)) {
        suffixes.add(suffix);
      }
    }
    Schema rest = of(prefix, suffixes);
    return kind() == 0 ? rest : rest.spelled(kind());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Schema that && hash == that.hash && bytes.equals(that.bytes));
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return names().toString();
  }
}
