package io.skerry.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.NameKeptApart;
import io.skerry.base.Spelling;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Knows which names a region's lines of one db may have given in two ways, as {@code grid_power
 * max} and {@code grid power_max} do. Such a name is <em>in doubt</em>, and the stored series then
 * say whose it is under each key. Every other name is stored without that look.
 *
 * <p>Either of two lists can clear a name: that of the region's names with their spellings, and
 * that of each db's measurements. What does not fit stays in doubt, so the bounds cost only time. A
 * name's first spelling is also clear under each key that no {@linkplain #isRival rival} has had.
 * It sees schemas in the order of the log. Any thread may call it.
 */
public final class Spellings {
  /** Each result of {@link #dbOf} is lower. */
  public static final int DBS = 256;

  private static final Slice DB = Slice.of("db".getBytes(UTF_8));

  static final int NAMES_MAX = 16_384;
  static final int MEASUREMENTS_MAX = 32_768;

  /**
   * All that is remembered. Level 4 saved the first part alone. From level 5 each part follows its
   * length, of four bytes, so that the whole is never a multiple of an entry's size.
   *
   * @param ofLevel4 the first spellings at level 4, when every other one was renamed
   * @param names the first spellings since
   * @param contested the names that have had another, and the names and measurements of what has
   *     come renamed, and the {@linkplain #groupOf groups} of the rivals' keys
   */
  private record Parts(
      FirstSpellings ofLevel4,
      FirstSpellings names,
      FirstSpellings measurements,
      FirstSpellings contested) {
    static Parts of(Slice saved) {
      if (saved.length() % FirstSpellings.ENTRY_BYTES == 0) {
        return new Parts(new FirstSpellings(saved), none(), none(), none());
      }
      ByteReader in = new ByteReader(saved);
      return new Parts(read(saved, in), read(saved, in), read(saved, in), read(saved, in));
    }

    private static FirstSpellings read(Slice saved, ByteReader in) {
      int length = Bytes.getInt(saved.array(), in.skip(Integer.BYTES));
      return new FirstSpellings(new Slice(saved.array(), in.skip(length), length));
    }

    private static FirstSpellings none() {
      return new FirstSpellings(Slice.EMPTY);
    }

    boolean areOfLevel4() {
      return names.size() == 0;
    }

    Slice save() {
      if (areOfLevel4()) {
        return ofLevel4.save();
      }
      List<Slice> all =
          List.of(ofLevel4.save(), names.save(), measurements.save(), contested.save());
      var out = new ByteWriter(all.stream().mapToInt(part -> Integer.BYTES + part.length()).sum());
      for (Slice part : all) {
        out.writeInt(part.length());
        out.write(part);
      }
      return out.slice();
    }
  }

  private final Consumer<String> onKeptApart;
  private Parts parts;
  private int changes;

  /** Null if something has been added since. */
  private @Nullable Slice saved;

  /** Those of a region that has seen nothing, and reports to nobody. */
  public Spellings() {
    this(Slice.EMPTY, _ -> {});
  }

  /** Goes on from what {@link #save} gave. */
  public Spellings(Slice saved, Consumer<String> onKeptApart) {
    this.saved = saved;
    this.onKeptApart = onKeptApart;
    parts = Parts.of(saved);
  }

  /** A few bits of a key's db, which are too few to tell whose series a purge has taken. */
  public static int dbOf(Slice key) {
    for (var in = new ByteReader(ReplicaMarks.seriesOf(key)); in.hasRemaining(); ) {
      Slice name = in.readSized();
      Slice value = in.readSized();
      if (name.equals(DB)) {
        return Math.floorMod(Partitioner.hash(value.array(), value.offset(), value.length()), DBS);
      }
    }
    return 0;
  }

  public synchronized Slice save() {
    if (saved == null) {
      saved = parts.save();
      // So that the manifest's copy is the only one.
      parts = Parts.of(saved);
    }
    return saved;
  }

  /** Takes in the schema of the next row in the log. Returns the fields that level 4 renames. */
  public synchronized BitSet note(SpelledNames names, int db) {
    BitSet renamed = new BitSet(0);
    boolean byName = names.isOfLevel4() && parts.areOfLevel4();
    for (int field = names.next(0); field >= 0; field = names.next(field + 1)) {
      long name = names.hashOf(field);
      Integer early = parts.ofLevel4.get(name);
      if (!byName) {
        note(names, name, early);
      } else if (early != null) {
        renamed.set(field, early != names.measurementLength());
      } else if (parts.ofLevel4.size() < NAMES_MAX) {
        add(parts.ofLevel4, name, names);
      }
    }
    if (!byName && parts.measurements.size() < MEASUREMENTS_MAX) {
      add(parts.measurements, names.hashOfMeasurement(db), names);
      if (names.cameRenamed()) {
        add(parts.contested, names.hashOfMeasurement(db), names);
      }
    }
    return renamed;
  }

  private void note(SpelledNames names, long name, @Nullable Integer early) {
    Integer first = early != null ? early : parts.names.get(name);
    if (first != null || parts.names.size() < NAMES_MAX) {
      add(parts.names, name, names);
      if (names.cameRenamed() || (first != null && first != names.measurementLength())) {
        add(parts.contested, name, names);
      }
    }
  }

  private void add(FirstSpellings part, long entry, SpelledNames names) {
    if (part.get(entry) == null) {
      part.add(entry, names.measurementLength());
      saved = null;
      changes++;
    }
  }

  /** Whether a {@linkplain #note noted} schema may not be the first spelling of all its names. */
  public synchronized boolean isRival(SpelledNames names) {
    boolean rival = names.cameRenamed();
    for (int field = names.next(0); field >= 0 && !rival; field = names.next(field + 1)) {
      Integer early = parts.ofLevel4.get(names.hashOf(field));
      Integer first = early != null ? early : parts.names.get(names.hashOf(field));
      rival = first == null || first != names.measurementLength();
    }
    return rival && !parts.areOfLevel4();
  }

  /** Takes in the key of a {@linkplain #isRival rival}'s row. */
  public synchronized void noteRival(SpelledNames names, Slice key) {
    add(parts.contested, groupOf(key), names);
  }

  public synchronized boolean mayHaveRival(Slice key) {
    return parts.contested.get(groupOf(key)) != null;
  }

  /** As few bits of a key as of its {@linkplain #dbOf db}, which do not follow from its region. */
  private static long groupOf(Slice key) {
    Slice series = ReplicaMarks.seriesOf(key);
    long hash = Partitioner.hash(series.array(), series.offset(), series.length());
    return (hash * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - Byte.SIZE);
  }

  public synchronized boolean mayHaveDoubts() {
    return parts.contested.size() > 0 || parts.names.size() >= NAMES_MAX;
  }

  /** While this stays the same, no further name is in doubt. */
  public synchronized int changes() {
    return changes;
  }

  /** The fields whose names are in doubt, of a schema that it has {@linkplain #note noted}. */
  public synchronized BitSet inDoubt(SpelledNames names, int db) {
    BitSet doubted = new BitSet(0);
    if (!mayHaveDoubts()) {
      return doubted;
    }
    int[] senders = null;
    for (int field = names.next(0); field >= 0; field = names.next(field + 1)) {
      long name = names.hashOf(field);
      if (parts.names.get(name) != null && parts.contested.get(name) == null) {
        continue;
      }
      // Level 4 did not note which dbs had a name.
      Integer early = parts.ofLevel4.get(name);
      if (parts.measurements.size() == MEASUREMENTS_MAX
          || (early != null && early != names.measurementLength())) {
        doubted.set(field);
      } else {
        senders = senders == null ? names.sumOverMeasurements(db, this::sendersOf) : senders;
        doubted.set(field, senders[field] > 1);
      }
    }
    return doubted;
  }

  private int sendersOf(long measurement) {
    if (parts.measurements.get(measurement) == null) {
      return 0;
    }
    return parts.contested.get(measurement) == null ? 1 : 2;
  }

  /** A stored series' {@link Spelling}. If none is recorded, level 4 may know that of its name. */
  public synchronized int of(String metric, int recorded) {
    if (recorded != Spelling.UNRECORDED) {
      return recorded;
    }
    if (NameKeptApart.mayBeMade(metric)) {
      return Spelling.of(NameKeptApart.spellingOf(metric));
    }
    byte[] name = metric.getBytes(UTF_8);
    Integer length = parts.ofLevel4.get(Partitioner.hash(name, 0, name.length));
    return length == null ? recorded : Spelling.of(metric.substring(0, length));
  }

  /** Tells of a name that a series is stored under with its spelling added. */
  public void report(String stored) {
    onKeptApart.accept(stored);
  }
}
