package io.skerry.rows;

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
    return of(prefix, suffixes);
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
