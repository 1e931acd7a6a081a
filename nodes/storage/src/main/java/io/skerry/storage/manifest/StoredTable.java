package io.skerry.storage.manifest;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Since;
import io.skerry.lsm.SeriesTable;
import io.skerry.rows.Digests;
import io.skerry.rows.PackedTexts;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A manifest's record of the region's {@link SeriesTable}, whose numbers later entries may use.
 *
 * @param earlier as the last few leaders left it, oldest first, by which a log that a forced
 *     recovery has left out can be read once its own manifest is gone
 * @param segments the objects that hold its first texts, in order
 * @param tail the rest, as {@link PackedTexts}
 * @param sinceMillis when the period began in which its use is being measured
 * @param busiest the most texts that one buffer of that period has used
 */
@Since(4)
public record StoredTable(
    State state,
    List<State> earlier,
    List<Segment> segments,
    Slice tail,
    long sinceMillis,
    int busiest) {
  /** A segment is stored twice, since the log cannot be read without it. 0.7.0 stored it once. */
  public static final int COPIES = 2;

  private static final StoredFormat<Texts> FORMAT = StoredFormat.of("skerry-table", 1, Texts.class);

  /** About the heap that a text takes beside its packed bytes. */
  private static final int HEAP_PER_TEXT = 32;

  private static final int EARLIER_MAX = 8;

  /**
   * A table as of one entry of the log.
   *
   * @param checksum see {@link io.skerry.rows.NumberedTexts#checksum}
   * @param numbering what the entries of the last leader call its numbers; 0 if they do not use it
   * @param holes whether entries that may have added to it are lost
   */
  public record State(long id, int count, int checksum, int numbering, boolean holes) {}

  /**
   * An object with the texts from the end of the segment before it, up to the number {@code end}.
   *
   * @param copy the key of a second such object; empty if there is none
   */
  public record Segment(String name, int end, int bytes, @Since(5) String copy) {
    public List<String> copies() {
      return copy.isEmpty() ? List.of(name) : List.of(name, copy);
    }
  }

  /** The first texts of a table that another thread may be adding to. */
  public record Prefix(SeriesTable table, int count) {
    /** A table with up to so many of them. */
    public SeriesTable copy(int most, Digests hasher) {
      SeriesTable copy = new SeriesTable(table.id(), hasher);
      for (ByteWriter text = new ByteWriter(); copy.count() < Math.min(count, most); ) {
        copy.texts().intern(table.texts().text(copy.count(), text));
      }
      return copy;
    }
  }

  @Since(4)
  record Texts(Slice packed) {}

  /** Blocks. Stores a range of a table's texts under one key or two. */
  public static Segment store(
      ObjectStore store, List<String> keys, SeriesTable table, int from, int to)
      throws IOException {
    Slice packed = table.texts().pack(from, to);
    Slice bytes = FORMAT.encode(new Texts(packed), packed.length());
    for (String key : keys) {
      store.put(key, bytes);
    }
    return new Segment(keys.getFirst(), to, packed.length(), keys.size() > 1 ? keys.get(1) : "");
  }

  public List<String> objects() {
    return segments.stream().flatMap(segment -> segment.copies().stream()).toList();
  }

  /** Whether it has a segment that 0.7.0 stored. */
  public boolean hasSingleCopy() {
    return segments.stream().anyMatch(segment -> segment.copies().size() < COPIES);
  }

  /** The same, in a form that needs no other object. */
  StoredTable withAllInTail(SeriesTable table) {
    Slice all = table.texts().pack(0, state.count);
    return new StoredTable(state, earlier, List.of(), all, sinceMillis, busiest);
  }

  /** The present state and the earlier ones, oldest first. */
  public List<State> states() {
    return Stream.concat(earlier.stream(), Stream.of(state)).toList();
  }

  /** Those that are to stay on record beside a later one. */
  public List<State> statesBefore(State next) {
    List<State> kept =
        states().stream()
            .filter(each -> each.numbering != 0 && each.numbering != next.numbering)
            .toList();
    return kept.subList(Math.max(0, kept.size() - EARLIER_MAX), kept.size());
  }

  StoredTable withHoles() {
    State later = new State(state.id, state.count, state.checksum, state.numbering, true);
    return new StoredTable(later, earlier, segments, tail, sinceMillis, busiest);
  }

  public boolean isHalfUnused() {
    return 2L * busiest < state.count;
  }

  /** Whether a whole period has used under half of it, or has had no flush. */
  public boolean isQuiet(long nowMillis, long periodMillis) {
    return state.count > 0 && nowMillis - sinceMillis > (isHalfUnused() ? 1 : 2) * periodMillis;
  }

  /** About the heap that it takes once it is loaded. */
  public long heapBytes() {
    return segments.stream().mapToLong(Segment::bytes).sum() + (long) HEAP_PER_TEXT * state.count;
  }

  /**
   * Blocks if it has segments.
   *
   * @param known an earlier or later copy, which spares fetching what that has
   * @param onUnsound gets the key of each copy that it finds missing or damaged
   * @throws MalformedException if the store has lost some of it, with a message that says what
   */
  public SeriesTable load(
      ObjectStore store, Digests hasher, @Nullable Prefix known, Consumer<String> onUnsound)
      throws IOException {
    Optional<Prefix> usable =
        Optional.ofNullable(known).filter(prefix -> prefix.table.id() == state.id);
    SeriesTable table =
        usable
            .map(prefix -> prefix.copy(state.count, hasher))
            .orElseGet(() -> new SeriesTable(state.id, hasher));
    table
        .texts()
        .reserve(state.count, segments.stream().mapToInt(Segment::bytes).sum() + tail.length());
    Map<String, byte[]> fetched =
        store.getAll(
            segments.stream().filter(each -> table.count() < each.end).map(Segment::name).toList());
    int first = 0;
    for (Segment segment : segments) {
      if (table.count() < segment.end) {
        add(textsOf(segment, fetched, store, onUnsound), first, table);
      }
      first = segment.end;
    }
    add(tail, first, table);
    if (isCopy(table)) {
      table.summarize();
      return table;
    } else if (usable.isPresent()) {
      return load(store, hasher, null, onUnsound);
    }
    throw new MalformedException(objects() + " are not the table that their manifest describes");
  }

  /** The second copy is fetched only if the first is unsound. */
  private static Slice textsOf(
      Segment segment, Map<String, byte[]> fetched, ObjectStore store, Consumer<String> onUnsound)
      throws IOException {
    for (String key : segment.copies()) {
      try {
        Optional<byte[]> stored =
            key.equals(segment.name) ? Optional.ofNullable(fetched.get(key)) : store.get(key);
        return FORMAT.decode(stored.orElse(new byte[0])).packed;
      } catch (MalformedException _) {
        onUnsound.accept(key);
      }
    }
    throw new MalformedException(
        String.join(" and its copy ", segment.copies())
            + (segment.copy.isEmpty() ? " is" : " are")
            + " missing or damaged");
  }

  /** Whether a table has these very texts. */
  public boolean isCopy(SeriesTable table) {
    return table.id() == state.id
        && table.count() == state.count
        && table.texts().checksum() == state.checksum;
  }

  /** Adds the texts that the table lacks, of some that begin at a number. */
  private static void add(Slice packed, int first, SeriesTable table) {
    if (first <= table.count()) {
      table.texts().internPacked(packed, table.count() - first);
    }
  }
}
