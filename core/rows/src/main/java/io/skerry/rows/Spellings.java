package io.skerry.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.skerry.base.NameKeptApart;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps apart the senders that give one series in two ways, as {@code grid_power max} and {@code
 * grid power_max} do with the same tags. A region remembers each series' first spelling, and stores
 * another as {@code grid_power_max::grid}. It sees rows in the order of its log, so every copy of
 * the region decides alike. Any thread may call it.
 *
 * <p>Its memory is bounded, and it renames nothing without having seen another spelling. Once it
 * has no room for series, all further series of one db and name count as one. Further names are
 * remembered while they are in use, and for good once they clash.
 */
public final class Spellings {
  /** From this format level a spelling belongs to a series. Before, it belonged to a name. */
  public static final int BY_SERIES_LEVEL = 5;

  static final int LEVEL_4_NAMES_MAX = 16_384;

  // The sizes up to which the lasting entries take a line's series, a db's name, and a clash.
  static final int SERIES_END = 32_768;
  static final int NAMES_END = SERIES_END + 16_384;
  private static final int CLASHES_END = NAMES_END + 16_384;

  /** An entry that is not lasting outlives at least so many others. */
  static final int RECENT_MAX = 16_384;

  private static final Hasher64 HASHER = Hashing.xxh3_64();

  // What an entry is of. One that says "this spelling came renamed" has the spelling here instead.
  private static final long SERIES = 1L << Integer.SIZE;
  private static final long NAME_IN_DB = 2L << Integer.SIZE;

  /**
   * All that is remembered. Level 4 saved the first part alone. From level 5 each part follows its
   * length, of four bytes, so that the whole is never a multiple of an entry's size.
   */
  private record Parts(
      FirstSpellings ofLevel4,
      FirstSpellings lasting,
      FirstSpellings recent,
      FirstSpellings older) {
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

    static FirstSpellings none() {
      return new FirstSpellings(Slice.EMPTY);
    }

    boolean areOfLevel4() {
      return lasting.size() + recent.size() == 0;
    }

    Slice save() {
      if (areOfLevel4()) {
        return ofLevel4.save();
      }
      List<Slice> all = List.of(ofLevel4.save(), lasting.save(), recent.save(), older.save());
      var out = new ByteWriter(all.stream().mapToInt(part -> Integer.BYTES + part.length()).sum());
      for (Slice part : all) {
        out.writeInt(part.length());
        out.write(part);
      }
      return out.slice();
    }
  }

  /** The hashes of the entries that may be about a key's series. */
  private static final class Entries {
    private final Slice key;
    private final long keyHash;
    private @Nullable Long dbHash;

    Entries(Slice marked) {
      key = ReplicaMarks.seriesOf(marked);
      keyHash = Partitioner.hash(key.array(), key.offset(), key.length());
    }

    long ofSeries(long name) {
      return HASHER.hashLongLongLongToLong(keyHash, name, SERIES);
    }

    long ofRenamed(long name, int spelling) {
      return HASHER.hashLongLongLongToLong(keyHash, name, spelling);
    }

    long ofName(long name) {
      if (dbHash == null) {
        dbHash = hash(Keys.decode(key).getOrDefault("db", ""));
      }
      return HASHER.hashLongLongLongToLong(dbHash, name, NAME_IN_DB);
    }
  }

  private final Consumer<String> onKeptApart;
  private Parts parts;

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

  /**
   * Whether two copies of a region had decided alike when they saved. What is in use shows once in
   * each buffer, so copies whose buffers end at different entries may forget different things.
   */
  public static boolean agree(Slice saved, Slice other) {
    return Parts.of(saved).lasting.save().equals(Parts.of(other).lasting.save());
  }

  public synchronized Slice save() {
    if (saved == null) {
      saved = parts.save();
      // So that the manifest's copy is the only one.
      parts = Parts.of(saved);
    }
    return saved;
  }

  /** The fields to store with their spelling added, of a row that is the next in the log. */
  public synchronized BitSet keptApart(SpelledNames names, Slice key) {
    BitSet apart = new BitSet(0);
    Entries entries = new Entries(key);
    for (int field = names.next(0); field >= 0; field = names.next(field + 1)) {
      if (needsSuffix(names, entries, names.hashOf(field), names.spelling())) {
        apart.set(field);
      }
    }
    return apart;
  }

  /** Tells of a name that {@link #keptApart} has led to. */
  public void report(String stored) {
    onKeptApart.accept(stored);
  }

  private boolean needsSuffix(SpelledNames names, Entries entries, long name, int spelling) {
    long renamed = entries.ofRenamed(name, spelling);
    if (names.isKeptApart()) {
      // A spelling that has the plain name here keeps it.
      boolean hasName = Objects.equals(measurementLength(entries, name), spelling);
      if (!hasName && parts.lasting.size() < CLASHES_END && parts.lasting.get(renamed) == null) {
        add(parts.lasting, renamed, spelling);
      }
      return false;
    }
    long series = entries.ofSeries(name);
    Integer first = parts.lasting.get(series);
    if (first != null) {
      return first != spelling;
    } else if (parts.lasting.get(renamed) != null) {
      // An import has brought this spelling's history, under its new name.
      return true;
    }
    first = parts.ofLevel4.get(name);
    if (first != null) {
      return first != spelling;
    } else if (names.isOfLevel4() && parts.areOfLevel4()) {
      if (parts.ofLevel4.size() < LEVEL_4_NAMES_MAX) {
        add(parts.ofLevel4, name, spelling);
      }
      return false;
    } else if (parts.lasting.size() < SERIES_END) {
      add(parts.lasting, series, spelling);
      return false;
    }
    long inDb = entries.ofName(name);
    first = parts.lasting.get(inDb);
    return (first == null ? use(inDb, spelling, NAMES_END) : first) != spelling;
  }

  /**
   * Notes the use of an entry that is not lasting, and returns its first spelling.
   *
   * @param lastingEnd up to this many lasting entries, it becomes one without a clash
   */
  private int use(long entry, int spelling, int lastingEnd) {
    Integer recent = parts.recent.get(entry);
    Integer known = recent == null ? parts.older.get(entry) : recent;
    int first = known == null ? spelling : known;
    if (parts.lasting.size() < (first == spelling ? lastingEnd : CLASHES_END)) {
      add(parts.lasting, entry, first);
    } else if (recent == null) {
      if (parts.recent.size() >= RECENT_MAX) {
        parts = new Parts(parts.ofLevel4, parts.lasting, Parts.none(), parts.recent);
      }
      add(parts.recent, entry, first);
    }
    return first;
  }

  private void add(FirstSpellings part, long entry, int spelling) {
    part.add(entry, spelling);
    saved = null;
  }

  private @Nullable Integer find(long entry) {
    Integer first = parts.lasting.get(entry);
    first = first == null ? parts.recent.get(entry) : first;
    return first == null ? parts.older.get(entry) : first;
  }

  /** The spelling that a stored series owes its name to, or an empty text if none is known. */
  public synchronized String of(String metric, Slice key) {
    String first = firstOf(NameKeptApart.asSent(metric), key);
    String added = NameKeptApart.spellingOf(metric);
    if (added.isEmpty()) {
      return first;
    }
    return first.isEmpty() || first.equals(added) ? "" : added;
  }

  private String firstOf(String metric, Slice key) {
    Integer length = measurementLength(new Entries(key), hash(metric));
    return length == null ? "" : metric.substring(0, length);
  }

  /**
   * Whether a stored series owes its name to lines of another measurement than this one, or may and
   * that has been forgotten. The name must begin with the measurement.
   */
  public synchronized boolean mayBeOfAnother(String measurement, String metric, Slice key) {
    Integer length = measurementLength(new Entries(key), hash(metric));
    return length == null
        ? parts.lasting.size() >= NAMES_END && parts.older.size() > 0
        : length != measurement.length();
  }

  private @Nullable Integer measurementLength(Entries entries, long name) {
    Integer length = parts.lasting.get(entries.ofSeries(name));
    length = length == null ? parts.ofLevel4.get(name) : length;
    return length == null ? find(entries.ofName(name)) : length;
  }

  private static long hash(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return Partitioner.hash(bytes, 0, bytes.length);
  }
}
