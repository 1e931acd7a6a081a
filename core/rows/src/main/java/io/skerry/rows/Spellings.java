package io.skerry.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.NameKeptApart;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps apart the lines that give one metric name in two ways, as {@code grid_power max} and {@code
 * grid power_max} do. A region remembers the first spelling of each name, and stores a later one as
 * {@code grid_power_max::grid}. It sees schemas in the order of its log, so every copy of the
 * region decides alike. Any thread may call it.
 */
public final class Spellings {
  /** Further names are not remembered, and their spellings share a series. */
  static final int NAMES_MAX = 16_384;

  /** A name's hash, and the length of its measurement. */
  private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

  private final Consumer<String> onKeptApart;

  /** In order of hash. It is replaced, and never changed. */
  private Slice entries;

  /** Goes on from what {@link #save} gave, and reports each name that it keeps apart. */
  public Spellings(Slice saved, Consumer<String> onKeptApart) {
    entries = saved;
    this.onKeptApart = onKeptApart;
  }

  /** All names that rows may be stored under if a text is their schema; none if it cannot be. */
  public static List<String> possibleNames(Slice text) {
    if (!Schema.isFormOf(text)) {
      return List.of();
    }
    Schema schema = new Schema(text);
    String measurement = schema.measurement();
    List<String> names = new ArrayList<>();
    for (String name : schema.names()) {
      names.add(name);
      if (measurement != null && mayClash(name)) {
        names.add(NameKeptApart.of(name, measurement));
      }
    }
    return List.copyOf(names);
  }

  private static boolean mayClash(String name) {
    return name.indexOf('_') != name.lastIndexOf('_');
  }

  public synchronized Slice save() {
    return entries;
  }

  /** The schema to store rows under, given that of the log. Both are in their coded form. */
  public synchronized Slice stored(Slice logged) {
    Schema schema = new Schema(logged);
    String measurement = schema.measurement();
    if (measurement == null) {
      return logged;
    }
    List<String> names = new ArrayList<>();
    boolean renamed = false;
    for (String name : schema.names()) {
      if (!mayClash(name) || isFirst(name, measurement.length())) {
        names.add(name);
      } else {
        names.add(NameKeptApart.of(name, measurement));
        onKeptApart.accept(names.getLast());
        renamed = true;
      }
    }
    return renamed ? Schema.of("", names).bytes() : logged;
  }

  /** Whether this is the name's first spelling, which it becomes if the name is new. */
  private boolean isFirst(String name, int measurementLength) {
    byte[] text = name.getBytes(UTF_8);
    long hash = Partitioner.hash(text, 0, text.length);
    int count = entries.length() / ENTRY_BYTES;
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      int at = entries.offset() + middle * ENTRY_BYTES;
      long found = Bytes.getLong(entries.array(), at);
      if (found == hash) {
        return Bytes.getInt(entries.array(), at + Long.BYTES) == measurementLength;
      } else if (found < hash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    if (count < NAMES_MAX) {
      ByteWriter out = new ByteWriter(entries.length() + ENTRY_BYTES);
      out.write(entries.slice(0, low * ENTRY_BYTES));
      out.writeLong(hash);
      out.writeInt(measurementLength);
      out.write(entries.slice(low * ENTRY_BYTES, (count - low) * ENTRY_BYTES));
      entries = out.slice();
    }
    return true;
  }
}
