package io.skerry.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The metric names of a row's values, in order, with no name twice. Equal bytes mean equal names,
 * but one name may appear in any number of schemas.
 */
public final class Schema {
  /** A byte after the names, from format level 4: their prefix is a line's measurement. */
  private static final int OF_LINE = 1;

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

  /** The names of a line's fields, which say where the measurement ends. See {@link Spellings}. */
  public static Schema ofLine(String measurement, List<String> fields) {
    ByteWriter out = new ByteWriter();
    out.write(of(measurement + "_", fields).bytes);
    out.writeByte(OF_LINE);
    return new Schema(Slice.of(out.toArray()));
  }

  /** Whether a text has the form of a schema, as a few keys do too. */
  static boolean isFormOf(Slice text) {
    byte[] array = text.array();
    // The count comes first, and then the length of the prefix and of each suffix.
    long at = text.offset();
    boolean unprefixed = false;
    for (long index = 0, last = 1; index <= last; index++) {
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
    return at == text.end() || (!unprefixed && at == text.end() - 1 && array[(int) at] == OF_LINE);
  }

  /** Null unless it was made by {@link #ofLine}. */
  @Nullable String measurement() {
    ByteReader in = new ByteReader(bytes);
    int count = in.readCount();
    Slice prefix = in.readSized();
    for (int index = 0; index < count; index++) {
      in.skip(in.readVarInt());
    }
    return in.hasRemaining()
        ? new String(prefix.array(), prefix.offset(), prefix.length() - 1, UTF_8)
        : null;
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
    String measurement = measurement();
    return measurement == null ? of(prefix, suffixes) : ofLine(measurement, suffixes);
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
